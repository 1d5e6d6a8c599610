# The console judged by what was on the screen

**How it showed.** A change of rate near the end of a chart was called a gap, and four outages in a row were drawn as a line. A lasting heatwave faded to ×1.0, and so did a hot range as soon as it was split. Separately, an axis of fixed width showed 12,346,000 as 46,000.

**Cause.** Gaps and rises are comparisons, and both took their reference from the visible range alone: four neighbours, or the first third of the map.

## Gaps

No rule can tell every slower rate from a run of outages, so this one is stated. A meter holds a rate if 8 of 12 intervals in a row are at least that long. An interval is a gap if it is over 2.5 times the slowest rate held around it, and is not itself a rate that the meter held elsewhere in what was read.
The last clause is for a meter that has only just gone back to its old rate. If a doubtful interval lies near an end, or the chart has few points, the page also reads 13 such intervals beyond each end.

One median for the whole range had been tried before, and gave dozens of false gaps at a change of rate. Requiring 12 even intervals was considered, but a meter that drops every fifth reading would then hold no rate.

## Rise

The base is now a range's earliest load in all that control remembers, up to a day, and the legend says since when. The page joins control's four histories, and asks for them every 30 s. In a cluster that has run for a day, the base is therefore the same hour yesterday.
A median over all that history was rejected: it follows the heatwave once that has lasted longer than the calm.

A range that was cut later has no early load of its own. Showing the wider range's rise would hide a regional heatwave for a day in any cluster that began as one partition.
So it gets the share of the wider range's base that it had just after the cut. If that range had already changed, the figure has a star, since one half may have had all of the rise.

**Limits.** A new control leader remembers nothing, so rises count from its election. A rise that began over a day ago is not shown.

**Tests.** `TestAChartHasWholeLabelsAndGapsOnlyWhereReadingsAreMissing` and `TestARiseOutlastsTheMapsSpanAndASplit` run in Chromium, and each step fails without its fix. The second uses a stand-in for an hour of control's history.
On a real cluster, with a range tripled for 155 s, the 2-minute map showed ×3.0, and its halves ×3.0 and ×3.3 about 17 s after a split.
