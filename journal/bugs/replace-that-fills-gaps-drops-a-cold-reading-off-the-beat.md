# A replace that fills gaps drops a cold reading off the beat

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A cold bucket has 12 of its 20 regular readings, and a voltage dip between two of them. A replace with the 20 should be refused. It succeeds, and the dip is gone.

**Cause.** By reading: `judge.shows` takes any steady series for evidence once there are too many choices to try, or one matches by chance.

**Test.** `test/known/replace-that-fills-gaps-drops-a-cold-reading-off-the-beat.py`, which is expected to fail.
