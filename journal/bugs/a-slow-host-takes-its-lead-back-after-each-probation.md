# A slow host takes its lead back after each probation

**Found by** a developer, in the logs of `main.plan` on 107 machines.

**How it showed.** A store that was 80% busy as a follower took its lead back three times in four minutes. Each time all writes waited 1.5 to 2.3 s, until it gave way again.

**Cause.** Only a store that had given way for lack of time needed room to ask again. This one had 16% to spare when it gave way, and so counted as failing.

**Fix.** A store that has failed needs 20% left too, for eight minutes after its probation, unless the leader is starved. One that was only cut off does not.

**Test.** `TestWhenAFollowerAsksForTheLead`. It has not run on separate machines again.
