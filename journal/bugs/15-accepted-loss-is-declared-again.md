# A loss that was accepted was declared again

**Found by** the review of the last changes (a model). A scenario had been changed to get past it.

**How it showed.** A router that was away during `recover --accept-loss` came back, and reads were incomplete again.

**Cause.** A router drops its echo once it hears of the acceptance, but it could call a store first.

**Fix.** An acceptance also advances `ReckonedAt`, which every call already carries. A leader ignores the echo of a router that has not heard of it. No message changed.

**Tests.** `TestALossThatWasAcceptedIsNotDeclaredAgainByARouterThatWasAway`. `TestAGroupThatLosesEveryDiskGetsItsHotBlocksBackFromTheBucket` no longer reads before it accepts the loss.

**Cost.** A read that is under way during an acceptance has to be repeated.
