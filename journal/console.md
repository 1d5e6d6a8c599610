# Drawing the timeline

**The problem.** A scheme change is hard to picture from a list. The console has to show partitions as what they are, rectangles of ids by time, from a binary that builds with Go alone.

**No library.** uPlot was the candidate for the chart, at 51 kB minified. The map is no chart that a library has, so it needed its own scales and time axis anyway, and the meter chart
reuses those. The page is plain modules with types in comments, which `tsc` checks. Nothing is bundled or vendored.

**The id axis has no natural scale.** Ids that share a long prefix would fall on one pixel of a bytewise axis, and the cluster does not know how many meters a range holds. Each cut in
view gets the same height instead, so the region that is being split is the one that grows.

**A wrong first picture.** The first version filled each partition with its latest load. Its tests passed. A screenshot of the demo showed the heatwave's partition deep red from the left
edge, a minute before the cluster existed, so nothing showed that the heat came first and the split followed. Now the page keeps each partition's rate as steps over time and paints only what it
saw. The demo now shows the range reddening for about eight seconds and then being cut. The price is a grey past on a freshly opened page. Load history kept by control would mend that, and is not built.

**At full size.** With 2,000 partitions the listing is 303 kB in 8 ms, and a redraw takes 79 ms, once a second. Rows are then a seventh of a pixel high, and snapping to pixels could drop the one hot
partition. Each is now at least a pixel high, with the heaviest drawn last.
