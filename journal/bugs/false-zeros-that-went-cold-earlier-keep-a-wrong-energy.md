# False zeros that went cold earlier kept a wrong energy, unmarked

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](zeros-in-a-row-bill-a-whole-register.md).

**How it showed.** `c330190e` summarized a bucket with two zeros in its middle. After the upgrade it still gave 4.12 kWh for 0.09.

**Cause.** The readings are gone, and only faults at a flow's ends were seen.

**Fix.** A row with no stamps gives `estimated` energy if its minimum shows that the register fell and came back, and its gain is not its rise; or that it was reset with no break. It is not corrected, since a register that was truly reset gives the same summary. A return from low readings other than 0 that began in an earlier bucket leaves no such sign.

**Test.** `TestOnlyUnstampedFlowsThatFellAndCameBackAreDoubted`.

**Cost.** Hours cannot keep the mark, so a merged file with such a row gives that field's energy by bucket.
