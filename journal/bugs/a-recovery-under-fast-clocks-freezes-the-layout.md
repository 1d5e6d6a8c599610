# A recovery under a few fast clocks froze the layout

**Found by** the tester of control and clocks, a model.

**How it showed.** Groups were recovered while two of nine clocks were a year ahead, or control on one such node. No scheme change could take effect for a year.

**Cause.** A rebuilt member's bound on fences followed control's clocks even when they were outvoted. A rebuilt control's horizon followed one wall clock.

**Fix.** The first follows no jump that most nodes or most stores deny. The second follows a large one only if a store has pledged that far.

**Test.** `TestAGroupThatIsRebuiltUnderOutvotedClocksCanBeLeft` and `TestControlThatIsRecoveredOnAFastClockPutsOffNoScheme`, which fail without the fix.

**Cost.** None. A bound that an earlier release set stays.
