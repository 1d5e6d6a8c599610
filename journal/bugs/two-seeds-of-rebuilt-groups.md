# Two failing seeds, both of rebuilt groups

**Found by** the seeded trials on `4c6f07b7`, and traced by a checker, a model, that wrote none of the code.

## 751300612: a loss after ordinary faults

**Cause.** A group that stalls before it is live is rebuilt with no operator, from one member. It then became live at once, with one voter and no witness. That disk was its majority, so one old disk gave a declared loss, and would have lost points had a scheme named the group.

**Fix.** Such a group becomes live only once most of its replicas vote.

**Wrong guesses.** The leader's report has its voters only while it is behind, so counting those kept every group from starting. Counting the members' own reports for every group did so too where control has one member, since control is a group as well.

**Test.** `TestAGroupThatStallsWhileItIsFoundedIsNotLiveOnOneDisk`.

## 751300437: a scheme change that waits for years

**Cause.** A rebuilding took its time, and its member's first fence, from clocks that follow a jump at once and keep it for a while after it is mended. The published horizon follows only as far as points bear it out. So the group could not be fenced for as long as the jump had been: three years in the seed. The times of losses and of their acceptance came from the same place.

**Fix.** All of those count a mended jump only as far as control's horizon, or a node's horizon or pledge, has gone. Control asks the reports for that. The result is never later than before.

**Test.** `TestAGroupThatIsRebuiltAfterAMendedJumpCanChangeItsScheme`.
