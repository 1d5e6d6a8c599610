# A hung cold store failed reads that needed nothing from it

**Found by** the fault run (`-ruinous`, seed 9102).

**How it showed.** While the cold store was paused, reads of a group with no cold data failed for 12 s. Health said `degraded`, which means that all is served, and no alert paged.

**Cause.** A store refused any read that reached below its group's cold bound while the bucket hung, even if no segment lay in that range. Health counted only groups that have segments.

**Fix.** Only a read that touches a segment is refused, or takes one of the places for cold reads.

**Test.** `TestAReadOfColdTimeWithNoPointsNeedsNoColdStore` in the simulator. It fails without the fix.

**Cost.** One more pass over the catalog's segments for each page with cold time.
