# A backlog of an added field crowds out live points

**Found by** the tester of the path of a point, a model.

**It showed** as live writes refused at once as `overloaded`, while one sender added a field to late points that had 60.

**Cause.** A batch was bounded by what was sent, but its posting holds each point whole. A request of 1.3 MB became an entry of 20 MB, beside which the leader takes no proposal.

**Fix.** A batch takes only as many points as would fill a quarter of that room if each had every field of the cluster. The rest of a call goes into the next batch.

**Test.** `TestABacklogThatAddsAFieldToWidePointsLeavesRoomForLiveOnes`.

**Cost.** With over five fields, postings are smaller: 5,500 points at 64 fields, in place of 65,000. That was not timed.
