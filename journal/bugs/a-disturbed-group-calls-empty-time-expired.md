# A group that was only disturbed called empty time expired

**Found by** the tester who did a utility's work from end to end, a model.

**How it showed.** A restored cluster had a month of data. After its cold retention was lengthened, older rows were `too_old` for good, though nothing had expired.

**Cause.** A group left `retained_from` at 0 only while nothing unusual had happened to it. The first guess blamed a mark that a restore sets, and it sets none.
A new leader that may have replaced entries awaits their tails for 15 s, which was enough. So was a rebuilding, a move or a drill.

**Fix.** The bound rises only for something that it would expire: a segment, an object in the folder, or another history's manifest that is a cold retention old.

**Test.** `TestNothingCountsAsExpiredInAGroupThatWasOnlyDisturbed`.

**Cost.** None.

**What is left.** A bound that has risen stays, since nothing records whether anything expired under it.
