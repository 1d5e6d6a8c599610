# Health said that right clocks had gone back

**Found by** the tester of the last check, a model, in two fault runs with `-ruinous` and then by hand. The release did not show it.

**How it showed.** All nodes stopped for 80 s, and soon after for 13 s. Health then stayed `degraded`, and said that control's clocks had gone back.

**Cause.** A jump that grows by under a quarter counts as the same one, and keeps its first size. The horizon follows the new size. Status took the difference for a step back.

**Fix.** Status allows for that quarter. How time is kept is unchanged.

**Test.** `TestAJumpThatGrowsALittleIsNoStepBackOfTheClocks` in `internal/data/cluster`. It fails without the fix.

**Cost.** In the hour after a stop or a jump, status does not name a true step back of under a quarter of it.
