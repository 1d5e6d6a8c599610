# Reading exactly once from groups that change under the reader

## The problem

A query must return each point once, across any number of cutovers and both tiers, while leaders change and data goes cold. Answers run from
120 rows to hundreds of millions, and a client may read slowly or leave.

## Ask groups, not partitions

The starting design cut a range into one rectangle for each partition. One meter's three years can touch thousands of partitions, but only as many
groups as the cluster has. A group holds only points that its partitions own, so the router sends the whole selector to each group that the range
touches, and the union is exact with nothing to deduplicate. The price is a merge by time as well as by meter.

## Stateless pages

| Option | Why not, or why |
|---|---|
| A cursor on the store, held open for the router | It dies with the leader, and a slow client pins blocks that the cold handover wants to drop. Not built |
| Pages that resume from a meter and a time, each on its own snapshot | Chosen. Any replica can serve the next page, and a store's work for one call is bounded |

A new snapshot for each page opens three holes.

1. **A page ends inside a bucket, and the bucket goes cold.** The next page can only send the whole summary, which counts the first rows again. So
   a full page runs on to the next bucket edge. With that rule removed, the metamorphic test reported 155 failures. A bucket with more than 32,768
   further rows is cut anyway, to keep pages bounded; the store then refuses to resume inside it once it is cold.
2. **Groups go cold at different moments.** A bucket that a threshold cuts can be a summary in one group and raw points in another. The router folds a
   summary and all that overlaps it into one row. The latest-reading query tripped on this: a hot group sends only its last point, so the folded count
   is short. It rereads that one bucket.
3. **The router's idea of the tiers is a guess.** It rounds bounds by cluster time, but its view may be old, or a retention may have been lengthened. A
   store never rounds by itself, since the answer would differ from meter to meter. It says "shifted" with its real edges, and the router starts again,
   before it has sent anything. Retention works the same way: the router hides all that is below the highest edge that any group reports.

The random test did not notice when the merge stopped putting a summary before a point stamped exactly at its start. It needs a point on a bucket's edge,
a threshold in that bucket, and the later side cold first. That case now has a test of its own. Fuzzing found a panic in two seconds: a page with times out of
order passed a check that looked only at its first and last.

## When a step is refused

A step that is no multiple of the bucket cannot be answered over cold data. Refusing by age alone would refuse "from 1970, by the second" on a cluster
whose data is all hot. A store refuses only if the selection has a cold row, which it knows on the first page, so the refusal is still a 400.

## What a page carries

Both encodings were built and run in one process, with one group, real blocks and JSON output, on a busy machine (the same code varied by 20%).
The loser is commit db39824, where `packFrom` picks the mix.

| Query | Column codec | Plain words for runs under 4 rows | Plain words always |
|---|---|---|---|
| One meter, 30 minutes | 34 µs, 375 B | the same encoding | 33 µs, 3.9 kB |
| One meter, 7 days | 6.2 ms, 118 kB | the same encoding | 4.8 ms, 1.29 MB |
| 100,000 meters, 20 points each | 287 ms, 9.1 MB | the same encoding | 242 ms, 66.5 MB |
| Top 10 of 100,000 meters | 274 ms, 5.1 MB | 167 ms, 13.7 MB | 157 ms, 13.7 MB |
| Latest of 100,000 meters | 142 ms, 3.2 MB | 108 ms, 5.6 MB | 110 ms, 5.6 MB |

I expected the codec to cost most of a large read. It costs about a fifth. On a gigabit link the week's extra 1.2 MB would take 9 ms to save 1.4, and the mix would
give back most of its gain too (8.6 MB, 69 ms, to save 107). One encoding stays.

## Band, top and silent are finished on the router

A store cannot decide that a meter is silent or in the top ten, because another group may hold the rest of that meter. Stores reduce each meter to
one row, and the router filters. That moves 32 to 51 bytes a meter (the last two rows above), whatever the length of the range. Filtering for the
band on stores would be sound for extremes only, and would return summaries that depend on the layout.

## One feeder, one core

A feeder's 1,000 meters usually lie in one group, so a day's 5.76 million points were scanned by one task: 146 ms in one process, at 25 ns a point, against a goal
of 100 ms. Most of it is decoding. Cutting the range into fixed parts fails for "from 1970", where all points fall in one part, and makes a scan of many short series find each meter
four times. So the first page reports the span and the meters that it saw, and the router forks the rest by time only if each part gets about 1,024 rows of each meter.
In one process the same query then took 89 ms, and on real processes 81 ms, both on a heavily loaded machine.

## The latest reading

Cursors run forward only, so finding a meter's last point meant decoding its whole week. A hint on the selector lets a block skip all but each meter's last chunk.
That still decoded one chunk in every block: 193 ms for a feeder's day. `block.Newest` compares ids first, and decodes only from the newest block that has the meter.
The figure then fell only to 156 ms, and the fault was the benchmark's. It had loaded a whole day at once, together with points that were still in the open window, which
I believe kept the day's unsealed copy alive for every read to walk. With the sealed data ending earlier, the query takes 12 ms. I have no clean figure for how much of that `block.Newest` earns.

## The short read is hops

One meter's last 30 minutes costs 33 µs in one process, from parsing the request to printing the answer. Over real processes the best of 5,603 requests took 0.2 ms and the
median 1.1 ms, on a loaded machine where an empty request took 0.29 ms. The goal of 0.45 ms is not met. The router's profile is mostly system calls and wake-ups: a read crosses six process
boundaries, two of them for the leader to confirm that it leads. A lease would remove those two, but would make reads depend on clocks.

## PromQL over summaries

A summary becomes one sample, which is wrong for `count_over_time` and `avg_over_time` whatever value it has. The engine takes a parser of our own, which rewrites
them to sums of counts and a quotient. The sum and the count come from one read: from two, a point that arrived between them would skew the mean. Samples that no
evaluation can tell apart are folded while loading, so memory follows the chart and not the range. A test holds all this against the same engine on the plain points.

At first I ruled out computing these functions on the stores: PromQL's windows are open on the left and steps on the right, and meters stamp exactly on those edges.
But a step that begins one nanosecond after the edge is that window. It fits no cold bucket, so only hot ranges are summed there.
