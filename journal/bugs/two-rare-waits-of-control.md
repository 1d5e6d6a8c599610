# Two rare waits of control

**Found by** the simulator, each in one of some thousands of fresh seeds. Neither loses a point. **The second is open,** and the README lists it.

**A fourth voter beside a dead one** (seed 754103099 at `240ef0fc`). A power cut killed one of three members, and its successor joined before control had marked it as down. With four members, control dropped the cold store as its witness and promoted the newcomer, which then lost power.
Three of four must vote, and the newcomer could have no proof without the dead member or a witness. A group of four now [keeps the cold store](../the-cold-store-as-everyones-witness.md), which `TestControlOutlivesARestartOfAMemberThatJoinedJustAsAnotherDied` requires.

**A first time from one slow clock** (seed 10004300027 at `808eec77`, with small thresholds). Control's first leader heard two clocks, its own and a right one, and its own was 3 hours slow. A new cluster takes the earlier of two, since a time that is too late ages data.
The right clocks then looked like a jump, which only `accept-clocks` believes. Waiting a few seconds for the third clock when two disagree would narrow it, but not close it. That was not tried.
