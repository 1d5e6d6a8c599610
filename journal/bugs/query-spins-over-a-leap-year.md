# `query --step 1h --tz` never ended over the end of a leap year

**Found by** the tester of the clients (a model). It came with [another fix](daily-steps-lose-their-zone.md).

**How it showed.** With `--tz Europe/Berlin --to 2100-01-01`, or `--from 2024-06-01` on a host with no zone database, the command took a core for good and sent nothing.

**Cause.** It walks from one change of the zone's offset to the next. Beyond the listed changes Go ends each year after 365 days, so on a leap year's last day the next change is not later.

**Fix.** The walk then moves on by an hour. `DayStart`, the only other such walk, already had a guard. It costs nothing.

**Test.** `TestTheWalkOverAZonesChangesPassesTheEndOfALeapYear`, which hangs without it.
