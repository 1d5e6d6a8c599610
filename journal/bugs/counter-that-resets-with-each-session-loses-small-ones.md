# A counter that resets with each session loses small ones

**Found by** a tester of the fixes to energy, a model. It is open.

**How it shows.** Sessions of 6, 2.5, 5.5, 1 and 5.5 kWh, with zeros between them, give 17 for 20.5, with breaks and no `estimated`. `c330190e` gives 19.5.

**Cause.** [Zeros in a row count as one](zeros-in-a-row-bill-a-whole-register.md), and a rise across them is preferred. So 2.5, 0, 0, 2.75 adds 0.25, as it should if the zeros are false. No field kind says that they are true.

**Test.** `test/known/counter-that-resets-with-each-session-loses-small-ones.py`, which is expected to fail. Sessions that went 0.5, 5.5 also gave 17, as `estimated`.
