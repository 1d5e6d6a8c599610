# A restarted store pledges by a jump that was mended

**Found by** seed 11 of the trial, on a commit that only shifted its schedule.

**How it showed.** After the faults, no scheme could change for 22 hours.

**Cause.** Control's live time had followed a jump of the clocks, but the horizon had not, since no point bore that time. The clocks were mended, and control fell silent before it had believed that.
A node that has followed control asks only for the pledge that points warrant. One that had just started asked for the whole live time, and the stores allowed it, though all their own clocks were right.

**Fix.** For a pledge, the live time counts only as far as it is warranted, unless the node's own clock or another pledge still shows it.

**Test.** `TestStoresThatRestartPledgeNothingByAMendedJumpThatNoPointBore`. Without the fix, the pledges are an hour ahead.
