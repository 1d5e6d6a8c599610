# A register that runs slowly back through 0 counts its modulus in cold time

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** Twenty net registers pass 0 backwards, each at another place in a cold bucket. One has 99,999.4 kWh in place of -0.6.

**Cause.** Not traced.

**Test.** `test/known/register-that-runs-back-through-zero-goes-cold-with-its-modulus.py`, which is expected to fail.
