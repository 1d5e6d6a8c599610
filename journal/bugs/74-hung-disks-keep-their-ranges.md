# Ranges never left a group with two hung disks

**Found by** the tester of disk faults. With both followers' disks frozen, health was only `degraded`, and the group's meters got 503 for good.

**Cause.** A replica whose log is stuck drops entries but answers heartbeats, so its leader stays. The planner took a leader that stays for a majority, health did not count stuck stores as away, and probes passed.

**Fix.** A follower says with each Raft message whether its log is stuck. A leader that keeps its majority only by such members reports neither that it leads nor that it is current, and fails probes.
Control then treats the group as it does one whose followers are paused. Health counts a stuck store as away.

Having stuck replicas fall silent would have been shorter, but the group could then not be read either.

**Test.** `TestRangesLeaveAGroupWhoseFollowersDisksHang` in `internal/sim/trial` fails without the fix.

**Cost.** None.
