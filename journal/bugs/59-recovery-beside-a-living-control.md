# `recover --control` at a cut-off member made a second control

**Found by** the tester of control and recovery, a model.

**How it showed.** A member that had lost its links to the other two said "Control has no majority", and recovered. A later restart then stopped every store, or put groups back on retired ones.

**Cause.** Three seconds without a leader passed for a lost majority, whatever the other nodes showed.

**Fix.** The recovery and its dry run gather the nodes' views, wait a few pulses, and gather them again. They refuse if the horizon has risen. They also refuse if no store answers, since the member then has no evidence at all.

**What is left.** A member that is cut off together with a store, or is one itself, cannot tell that from a loss. There the operator's word counts, and the two controls meet when the cut heals (see `57-two-clusters-after-a-cut.md`).

**Test.** `TestAMemberThatIsOnlyCutOffRefusesToRecoverControl` in the simulator. It fails without the fix.

**Cost.** The command takes about 2 s longer, and needs one store to be running, if only on an empty disk.
