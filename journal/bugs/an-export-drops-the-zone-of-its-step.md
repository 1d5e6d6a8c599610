# An export dropped the zone of a step of `1d`

**Found by** the tester of the clients, a model.

**How it showed.** `--step 1d --tz Europe/Berlin` gave UTC days, and said nothing.

**Cause.** The command passed the zone on only for a named period.

**Fix.** It uses the rule of `wattshed query`, so the router refuses a zone that it cannot obey.

**Test.** `TestAnExportPassesOnAZoneThatMovesItsSteps`.

**Cost.** Such a command now fails, and needs `--step day`.
