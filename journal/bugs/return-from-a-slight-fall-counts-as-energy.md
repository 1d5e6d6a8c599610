# The return from a slight fall counts as energy

**Found by** the fixer of energy, a model. It is open for a range that has the return and not the fall.

**How it shows.** A register at 5,000 reads 5 kWh low twice in a row. The row had a break, 5 kWh too much, and no mark.

**Cause.** A rise of at most ten times the slack, and a hundredth of the register, is not tried as a return. By itself it looks like a load that was switched on.

**Fix in part.** The step that goes on from such a fall is `estimated`. Of 50,000 such registers, 24,748 had a wrong total with no mark, and now [255 do](../register-rule.md).
The value stays, since 5,002, 4,998, 4,999, 5,005 is also a register that was set back by a power cut, and then had a busy day.

**Tried.** [Dropping that bound](two-false-low-readings-count-their-return-as-energy.md) cost noisy registers their cold hours, and failed two tests. A smaller `slack` lowers it.

**Rejected, and not built.** Dropping it only for slow meters: every load that is switched on near a range's start would need a read before the range. Counting the fall as negative: a register that was set back would lose it.

**Test.** `TestASlightFallIsAnEstimateInEveryRange`. `test/fixed/return-from-a-slight-fall-counts-as-energy.py` asks for the return alone, and failed until [breaks were marked](../breaks.md).
