# A new cluster's first write failed while control was down

**Found by** a model that reran earlier checks. Two scenarios had been changed to store a line first.

**Cause.** The first measurement that is stored becomes the cluster's, so that two series never merge, and only control could settle which was first.

**Fix.** Each store of groups 1 to 6 keeps the first name that it is offered. A router that cannot reach control goes by a name that all of them keep but one, or two with five replicas, and tells control when it can.
Control asks the same stores before it commits a name. It needs only two of them, or three, since one of those must keep any name that a router uses.

**Tried.** First a router needed all of those stores and control any one, as with pledges and fences. That leaves control free when the group has lost its majority,
but then control and one store down still refuse the first write, which one of the two scenarios requires. Then both needed a majority of group 1, and the loss of that one group refused every meter, which the release had not.
We thought that no rule could serve both cases. But the two sets of stores only have to overlap, and with the stores of several groups to choose from, control's can be small.

The first form of the fix refused the whole request when group 1 was away, and a conformance test showed that an invalid line had lost its own outcome. With control's word on the settings, each line now has one. A model that tested the fix also found that a line a year ahead named the measurement while control was away. The router now judges that by its own count of the time.

**Tests.** `TestOneFirstMeasurementIsNamedWithOrWithoutControl` in the simulator races three routers. It fails without the fix, and also if control does not ask the stores.
`TestTheFirstLineIsStoredThoughGroup1HasNoMajority` and `TestControlThatReachesTwoStoresTakesTheNameThatARouterHasUsed` fail with the majority of group 1.
`TestWritesAndReadsOutlastAllOfControl` and `TestARouterThatCannotBeSureRefuses` are as they were before the change that excused this.

**Cost.** Until a cluster's first line is stored, writes need control and two of those stores, or all of them but one. Without control the first write waits 2 s. There is a new call and a new note in the log, both from cluster format 2.
