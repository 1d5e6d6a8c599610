# A lost setting undoes a later order that changed nothing

**Found by** a tester who checked the record of requests against the promises, a model.

**How it showed.** `recover` of control lost `--autopilot=false` and a longer `--ignore-tags`. The operator then ordered the values that the recovered view had anyway. When the other stores returned, the older order undid both, and two phases were merged into one series.

**Cause.** Control noted as overruled only the settings whose value an order changed. A request had the settings before and after, and did not say which had been given.

**Fix.** The request names them. A retention still counts only if it is shortened, since only that asks for consent.

**Test.** `TestABequestUndoesNoLaterOrderThatChangedNothing`. The tester's script holds.

**Cost.** None.
