# A bucket that stood in for a moment was given segments

**Found by** the simulator, with its faults aimed at the bucket (seed 107, when this was written), and by reading for that seed's cause.

**How it showed.** A segment was put into an empty bucket that had taken the cluster's place, and its hot blocks were dropped. Once the right bucket was back, those points were gone.

**Cause.** A store read in its view that no bucket was marked yet. Its look for the mark was slow. By the time that this reached the empty bucket control had recorded the mark, but the store marked that bucket on the old state.

**A second way** was my first guess for the seed, and a test proved it too. A bucket that comes before a segment's first object, and goes after it has been read back, passes both looks for the mark.

**Fix.** A leader reads the state again before it marks. After the last look for the mark, it reads one byte of the segment.

**Tests.** `TestABucketIsNotMarkedOnAStateThatChangedWhileItAnswered` and `TestABucketSwappedForAFewCallsIsGivenNothingThatIsNeeded`.

**Cost.** One request for each segment. A leader whose view has never shown the mark can still mark an empty bucket, in the first seconds of a cluster or of its upgrade.
`test/known/empty-bucket-just-after-init-is-given-segments.py` shows a third way, which is open.

**The third way.** `init` repeats its request until the cluster has formed, and each repeat marks whichever bucket the URL leads to. In the script it marked the right one once and the empty one three times. With the swap just after `init` had returned, one run left the empty bucket alone.

**Tried.** The router prepared the bucket only while control lacked its URL, and control recorded the mark as it formed the cluster. The script then passed.
But after an `init` that gave up waiting for stores, and a bucket that was then removed, a second `init` formed a cluster with no bucket. Today it makes the bucket again. That is the likelier case, so the change was dropped.
The router cannot tell a repeat from a new command. A fix needs the request to say which it is.

The simulator met this too, in one of 22,000 seeds (2001114099 at `a19f23b`). The empty bucket was marked five times in the 3 s after the swap, while the cluster was new.
