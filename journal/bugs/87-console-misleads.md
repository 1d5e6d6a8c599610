# The console showed stale, invented and estimated figures as fact

**Found by** the tester of the console, a model.

## How it showed

A chart stayed as it was after its router had died, and a long range was read again only after hours. A meter that changed its rate had dozens of gaps. Steady partitions showed exact-looking rates from 0 to 4.8, some in red. Smaller faults: a load of 0.0001 read as 0, a summary had the time of its middle, typing in a date erased it, a count fell at a restart, the first command ignored `--measurements`, a pasted space hid a meter, and a link could chart timestamps.

## Cause

The chart was left alone when there were no settings to read it by, and its pause was a share of the range with no bound. One median distance served the whole range. The partitions' rates come from a sample, which the page did not say.

## Fix

- Losing the router clears the chart and says why. A range is read at least every 15 s, and a long one says when.
- A distance is a gap only if it is long beside its neighbours on both sides, and beside the summaries that it joins.
- Rates are marked as estimates. A rise is red only if it is clear of how far the range's early rates scattered.
- The legend gives whole values, and a summary's span. The smaller faults are each mended, and an incomplete answer shows its own cause.

## Tests

`TestThePageShowsNothingStaleInventedOrEstimatedAsFact` in `internal/server/console` has a step for each, in Chromium. All nine steps fail without the fix.

## Cost

An open page reads a long range more often. Two points with nothing around them never show a gap. Equal partitions are still ranked by their estimates.
