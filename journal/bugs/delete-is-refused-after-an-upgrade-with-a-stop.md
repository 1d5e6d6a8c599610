# A delete was refused after an upgrade with a stop

**Found by** a tester of the fixes to clocks, a model.

**How it showed.** All nodes of `c330190e` stopped for 15 s, and started on this program. A delete up to the present then got a 409, though no clock had jumped.

**Cause.** That release leaves no note by which control can time a stop, so the range of the true time did not cover it. The same went for a stop in the hour before a rolling upgrade.

**Fix.** Below cluster format 4, the range begins after a stop that is within half the late window, as that release would have believed it. The leader's machine must have run for longer than the stop seems to have lasted, so a reboot still leaves the doubt.

**Test.** `TestAShortStopForAnUpgradeLeavesNoDoubtOfThePresent`, which fails without the fix. The script that showed the bug holds.

**Cost.** A step of all clocks during that one stop is believed too, up to that limit, as it is by `c330190e`. A longer stop still needs `accept-clocks`, as it does for `time_lags`.
