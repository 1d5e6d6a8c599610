# `/federate` kept one of two values of a series

**Found by** the tester who sought siblings of known bugs, a model.

**How it showed.** A scrape of `load offset 1h` and `load` gave only the old value, with no warning.

**Cause.** Overlapping selectors are read one after the other, so a point may arrive between them. To keep that from failing a scrape, any two values under a field's own name passed for one.

**Fix.** That holds only if both expressions give each series' last sample: a selector with no `offset` or `@`, or a choice among those. Any other two values fail the scrape, which says to name the expressions. Refusing every difference was rejected, since a sound scrape of overlapping selectors would then fail at random.

**Tests.** `TestAScrapeHasAllItsExpressionsOrFails` and `TestOnlyAChoiceOfSeriesGivesTheirLastSamples`.
