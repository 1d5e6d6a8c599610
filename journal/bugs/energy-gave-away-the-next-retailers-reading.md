# Energy gave away the next retailer's reading

**Found by** the tester of what changes stored data, a model. The manual admitted it.

**How it showed.** A retailer asked for the last five minutes of its own time, got half of the step to the next retailer's first reading, and so had that reading to the last digit.

**Cause.** A step, or a power's hold, that crossed the end of own time was shared out like any other.

**Fix.** For a token that is limited by a label, stores pass over the readings of other time, and two readings with such time between them make no step. One at the very end of own time counts, since it says only what was used within that. Without it, every bill that ends on a reading would be short.
Rounding the share would still give the reading roughly, and going on at the last own rate would be a guess. Neither was built.
The first version only left the readings out. A meter that returned to a retailer then had a break across the time between, which the seeded test of limited readers found.

**Test.** `TestALimitedReadersEnergyDependsOnNoReadingOfAnotherTime` and `TestALimitedReadersBillIsWholeIfReadingsLieOnItsBoundsAndWarnsOtherwise`.

**Cost.** Such a token's bill lacks the part of a step that crosses a change of retailer, and warns. For a token that sees all the time, the shares add up as before. It holds from cluster format 6.
