# PromQL's listings went by the labels at the end of their range

**Found by** the tester who checked earlier fixes, a model.

**How it showed.** A meter that left a feeder within the range was in a query of that feeder, but not in `series` or the values of `meter`. A limited token's former meter was missing in the same way. A meter that joined the feeder after its last point was listed with no series there.

**Cause.** A listing reads only each meter's last row, and that plan judged a meter by one moment.

| Option | Outcome |
|---|---|
| Sum all the points by meter and labels | Rejected. A dashboard's list of meters would read a week of points |
| Have stores send a last row for each set of labels | Rejected. It needs a new message, and a merge of several rows for a meter |
| Take the last row of each meter that passes at any time, ask the first group whose labels change in the range, and sum only those | Chosen |

If that version of the labels can no longer be listed, the whole batch of meters is summed, which is slower and as exact. A store of an earlier release still leaves out a limited token's former meter if that has reported since.

`label/NAME/values` still gives the values at the end of the range, as the manual says.

**Test.** `TestListingsHaveEachSeriesThatHasAPointInTheirRange` compares with a look at each point, in both tiers, with and without a limited reader.

**Cost.** Listing the ids of 100,000 meters, of which 100 are switched, on two cores. Each figure is the median of seven, in three alternate runs.

| Selector | Before, ms | After, ms |
|---|---|---|
| One feeder of 500 | 5, 12, 8 | 18, 23, 20 |
| `feeder=~".+"` | 110, 128, 132 | 603, 593, 585 |
| No label | 76, 103, 118 | 102, 111, 99 |
