# A return in an older cold bucket counts as energy

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](false-zeros-that-went-cold-earlier-keep-a-wrong-energy.md). It is open.

**How it shows.** A register at 2 reads 0.1, and returns in the middle of the next bucket. If `c330190e` summarized that, it gives 2.01 kWh for 0.09, with a break and no `estimated`.

**Cause.** The readings are gone, and that bucket's summary is the same as for a true rise.

**Test.** `test/known/return-in-an-older-cold-bucket-counts-as-energy.py`, which is expected to fail.
