# The return from a slight fall counts as energy

**Found by** the fixer of energy, a model. It is open.

**How it shows.** A register at 5,000 reads 5 kWh low twice in a row. The row has a break, and 5 kWh too much.

**Cause.** A rise of at most ten times the slack, and a hundredth of the register, is not tried as a return. By itself it looks like a load that was switched on.

**Tried.** [Dropping that bound](two-false-low-readings-count-their-return-as-energy.md) cost noisy registers their cold hours, and failed two tests. A smaller `slack` lowers it.

**Test.** `test/known/return-from-a-slight-fall-counts-as-energy.py`, which is expected to fail.
