# A silent register whose last reading was 0 was missing from `unplaced`

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](a-registers-energy-is-wrong-at-the-edges-of-a-range.md). A reader of the journal, a model, showed it on real processes.

**How it showed.** A register rose by 24 kWh over three silent days, and later read 0. By prefix, the middle day had 0 for 8, with no mark.

**Cause.** The search for silent registers took a last reading of 0 for a register that had never risen.

**Fix.** It reads back from such a reading, as it does [from a point that lacks the field](energy-omits-a-register-whose-meter-sent-only-other-fields.md).

**Test.** `TestASilentRegisterIsFoundThoughItsLastReadingIsZero`, which fails without the fix. The script that showed the bug holds.

**Cost.** A register that is always 0 is read from the range's start up to the present. For 20,000 of them with 48 later readings each, an hour's energy took 1.4 to 1.7 s on busy cores, where it took 0.7 to 0.8.
That grows with the later history. Past 8 s, or about 130,000 such meters, the answer says `estimated`, though its rows do not.
