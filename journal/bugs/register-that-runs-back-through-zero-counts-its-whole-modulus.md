# A register that runs back through 0 counts its whole modulus

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A net register with a modulus of 100,000 falls by 0.7 kWh a reading, through 0. Its energy is 99,995.1 kWh in place of -4.9. With steps of 0.4 it is right.

**Cause.** Not traced.

**Test.** `test/known/register-that-runs-back-through-zero-counts-its-whole-modulus.py`, which is expected to fail.
