# Control on disks from before its members were replaced never had a leader

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two or three members had got new disks, and all of control was then put back to older copies. Every node ran, and control stayed without a leader until `recover --control`.

**Cause.** Control rebuilds itself once most members have set their replicas aside. It looked for the replicas that the newest view names, and these disks had earlier ones.

**Fix.** Any replica of control that the member's node has set aside counts. The rebuilding still needs every node to answer, and takes its state from their views.
At first every absent member needed one. One seed in 40 then failed, since a member may drop a replica that the view shows as replaced. Now one member is enough, if the others' nodes are there.

**Test.** `TestControlOnDisksFromBeforeItsMembersWereReplacedRebuildsItself` in the simulator. It fails without the fix, as does `TestControlIsStrandedOnceAllAreThereAndOneHasSetAReplicaAside` with its first form.
