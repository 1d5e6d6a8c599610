# A return in an older cold bucket counts as energy

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](false-zeros-that-went-cold-earlier-keep-a-wrong-energy.md). It is open for a row that has another false reading too.

**How it showed.** A register at 2 read 0.1, and returned in the middle of the next bucket. If `c330190e` summarized that, it gave 2.01 kWh for 0.09, with a break and no `estimated`.

**Cause.** That release did not end a row before a leap, so the trail never saw the return.

**Fix in part.** If an unstamped flow gained just what its ends rose, and abruptly, its ends are added as if they were all its readings. That changes nothing unless the trail has a level to return to.
Of 10,000 registers with a low spell, summarized by that release's code, 1,151 were wrong with no mark by bucket and 4,643 by hour. Now none is, though 3,008 are wrong as `estimated` by hour.

**Left.** With one more false reading in the spell, 50 remain by bucket and 1,822 by hour, of 1,102 and 5,699. A flow with a break does not say which of its steps were counted.

**Test.** `TestAReturnWithinAnEarlierReleasesFlowAddsNothing`. `test/fixed/return-in-an-older-cold-bucket-counts-as-energy.py` now has a spike too, and failed until [breaks were marked](../breaks.md).

**Cost.** Hours cannot keep the mark, so a file that is merged from such rows gives that field's energy by bucket.
