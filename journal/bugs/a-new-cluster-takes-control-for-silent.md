# A new cluster takes control for silent

**Found by** a model that fixed the recovery of control, when its change shifted the schedule of `TestRangesLeaveAGroupWhoseFollowersDisksHang`. That test failed on 8 of 60 seeds.

**It showed** when two disks of a group hung within a second of `init`. The group's ranges never left it, and its meters got 503.

**Cause.** Control renews no horizon before the first scheme. A store that learned its groups in that time took control for silent, and left deposits with its peers.
A withdrawal counts only once it is on the peer's disk, so the store could never fence alone.

**Fix.** A store makes no deposit until its view has a scheme. Before that there is no partition to fence.

**Test.** `TestRangesLeaveAGroupWhoseFollowersDisksHangAsTheClusterForms` failed on 79 of 80 seeds, and now passes all. The older test passes its 60.

**Cost.** None. Disks that hang while control really is away still keep the ranges, which is [a wait for proof](../../docs/promises.md#waits-for-proof).
