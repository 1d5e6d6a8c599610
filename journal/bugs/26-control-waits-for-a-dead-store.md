# After a power cut, control waited for good for a dead store

**Found by** the tester of control and clocks, a model.

**How it showed.** Four stores, three of them control members, lost power, and the fourth stayed dead. Control never issued a horizon again, so most points and all recent reads got a 503.
A planned restart without a retired store did the same.

**Cause.** Control that has just started waits for the stores, in case its disks are old. Only stores without the control role counted, and every way out of the wait needed one of those.

**Fix.** Control does not wait for a retired node. After 10 s it also goes on if most of all stores have answered, and after a minute if any has.
Where control has nodes of its own, the rule is as it was. With no store at all it still waits, and no group could serve then anyway.
Both new ways out need a router to have answered, since nobody is served without one. At first they did not, and a model that tested the fix showed two members, which a recovery had given up,
resume the old control alone and then stop as forked. `TestLostMembersThatStartBeforeTheirLinkGoOverToTheRecoveredControl` shows that. A router with a new name counts too (`TestARouterWithANewNameEndsControlsWaitForADeadStore`).

**What it costs.** If the disks of all control members are put back together with the stores on them, and every other store stays away for that wait, control goes on from the old state.
The promises already leave out that case: a disk that is rolled back while all who saw it get further are away. From inside, it looks the same as this power cut, so no rule can serve the one and wait in the other.

**Seed 101617** of the simulator failed on the release for the same reason: its only store without the control role was lost while control restarted. With this change alone on the release, it passes.

**Test.** `TestAfterAPowerCutControlDoesNotWaitForGoodForDeadStores` in the simulator, with four and six stores. It fails without the fix, and also checks that control does wait at first.

**What is left.** Given-up members that are routers too still resume the old control if they start over a minute before their link, and stop as forked when it returns. The release kept them waiting.
To themselves they look like the survivors of a power cut, so this is the price of the fix, and the smaller harm. `test/known/given-up-members-that-start-cut-off-stop-as-forked.py` shows it.
