# Control could not be recovered on an added member, and a retired router stayed retired

**Found by** the tester of the operator's tools, a model.

**The member.** A recovery looked for members only at the addresses in `--control`, and the manual adds a node with the same list. It now also asks those in the view.
`TestControlIsRecoveredOnAMemberThatIsInNoNodesList` shows it.

**The router.** A retirement ended when the node came back on a new disk, and a router has no disk's identity. So its later death went unreported. A retired router that was down and has just started now counts as new. The first fix took any return for that, even from a pause, as a model that tested it showed.
One that restarts within the 3 s that it takes to be missed is not noticed. `TestARetiredRouterThatIsBroughtBackCountsAgain` shows it.
The second fix went by whether the process had seen control at work, and so took a pause in its first 2 s for a start. From cluster format 2 a report says how long its process has run (`TestARetiredRouterThatIsPausedAtItsStartStaysRetired`).

**The empty store.** Once all members in its `--control` had been replaced, a store on an empty disk had nobody to ask. The leader now calls the nodes that are down, and an empty one takes the view
from a caller that was given the same list and knows it by name. The manual says to bring the lists up to date. `TestAnEmptyStoreRejoinsThoughAllTheMembersInItsListAreReplaced` shows it.

All these tests run in the simulator, and fail without their fix.
