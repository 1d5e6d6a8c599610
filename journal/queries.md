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
give back most of its gain too (8.6 MB, 69 ms, to save 107). One encoding stayed.

That was a false choice for runs of one row, which is what top, band, latest and silent send. Their cost in the codec is headers, and their cost in plain words is
zeros. Varints have neither, and now carry such runs. On real processes, the top 10 of 100,000 meters fell from 305 to 176 ms, and their latest readings from 151 to 117.

## Band, top and silent are finished on the router

A store cannot decide that a meter is silent or in the top ten, because another group may hold the rest of that meter. Stores reduce each meter to
one row, and the router filters. That moves 32 to 51 bytes a meter (the last two rows above), whatever the length of the range. Filtering for the
band on stores would be sound for extremes only, and would return summaries that depend on the layout.

## One feeder, one core

A feeder's 1,000 meters usually lie in one group, so a day's 5.76 million points were scanned by one task: 146 ms in one process, at 25 ns a point, against a goal
of 100 ms. Most of it is decoding. Cutting the range into fixed parts fails for "from 1970", where all points fall in one part, and makes a scan of many short series find each meter
four times. So the first page reports the span and the meters that it saw, and the router forks the rest by time only if each part gets about 1,024 rows of each meter.
In one process the same query then took 89 ms, and on real processes 81 ms, both on a heavily loaded machine.

On six quiet cores, and with the meters spread over six groups, it took 48 and 65 ms for the two regions, but 72 ms with cold caches and 130 at worst. The cores were idle for 43% of the time.

| Step | Cold caches: median, worst of 12 to 16 |
|---|---|
| Start | 72, 130 ms |
| A first page of 32,768 rows instead of 524,288, forks shared only among unfinished groups, cuts on whole hours | 76, 107 ms |
| Decoding in fewer passes | 68, 96 ms |
| Cuts over the asked range, where it lies near the rows seen | 59, 85 ms |

I expected the second row to halve the time. It filled the cores, and they then ran slower: six copies of the scan benchmark take 14 to 23 ns a point where one takes 13.5. Decoding unary codes
from a table gained 2% alone. With the unzigzag, the running sum and the look-up of values in one loop, the scan fell from 14.6 to 12.3 ns. The last row came from a trace of pages. The first
meters of one group had been there for only half the day, so one fork was left with 11 hours and ran on alone for 20 ms. What remains is decoding and adding 17 million values. Only
stored hot summaries would remove that, and at 8.6 B for each 20 points they would add a quarter to the hot tier.

The first run of 200 samples then missed two goals, at 39.7 ms for the week and 105.5 for the region. A week's first pages were read from its blocks one after another, so I made a merge read them side by side.
The next run gave 28.5 and 85. The region's few blocks cannot have gained from that, so much of the difference is the machine's other work.

## The latest reading

Cursors run forward only, so finding a meter's last point meant decoding its whole week. A hint on the selector lets a block skip all but each meter's last chunk.
That still decoded one chunk in every block: 193 ms for a feeder's day. `block.Newest` compares ids first, and decodes only from the newest block that has the meter.
The figure then fell only to 156 ms, and the fault was the benchmark's. It had loaded a whole day at once, together with points that were still in the open window, which
I believe kept the day's unsealed copy alive for every read to walk. With the sealed data ending earlier, the query takes 12 ms. I have no clean figure for how much of that `block.Newest` earns.

For listed meters, `block.Newest` now stops at the newest block that has one. A prefix cannot: a meter that has fallen silent appears only in old blocks, and no block lists its meters apart from their data.

## The short read is hops

One meter's last 30 minutes costs 33 µs in one process, from parsing the request to printing the answer. Over real processes the best of 5,603 requests took 0.2 ms and the
median 1.1 ms, on a loaded machine where an empty request took 0.29 ms. The goal of 0.45 ms is not met. The router's profile is mostly system calls and wake-ups: a read crosses six process
boundaries, two of them for the leader to confirm that it leads. A lease would remove those two, but would make reads depend on clocks. In a later profile of a quiet router, planning,
decoding and printing were about a tenth of its time, and writing the answer to the socket a fifth.

## PromQL over summaries

Which expressions are refused or warned of is in [greedy-reads](greedy-reads.md).

A summary becomes one sample, which is wrong for `count_over_time` and `avg_over_time` whatever value it has. The engine takes a parser of our own, which rewrites
them to sums of counts and a quotient. The sum and the count come from one read: from two, a point that arrived between them would skew the mean. Samples that no
evaluation can tell apart are folded while loading, so memory follows the chart and not the range. A test holds all this against the same engine on the plain points.

At first I ruled out computing these functions on the stores: PromQL's windows are open on the left and steps on the right, and meters stamp exactly on those edges.
But a step that begins one nanosecond after the edge is that window. It fits no cold bucket, so at first only hot ranges were summed there. Now a request can say
that a bucket counts in the step that holds its last millisecond, which is the router's own rule, and cold windows are summed on the stores too.

A plain selector needs one sample a step, so stores thin hot points as well. My first version kept each step's last *point*. The test against Prometheus's engine failed at once, since that point may
lack the field.

## Reading the path again for wrong answers

I read the query path and both codecs for time zones, edges, paging, overflow and sums, and found no wrong row. The faults were in what surrounds the rows.

| Fault | Fix |
|---|---|
| A page was bounded by rows, but one cold row of each meter can cost 80 kB of reading. Such a page would outlast its call, and be asked for again without end | A page also ends half a second after its first row |
| `explain` left out every partition older than the last 1,024 schemes, and did not say so | It asks control. For one meter's three years it now names the same 454 partitions as `/v1/partitions` |
| `/v1/meters` as CSV stopped at 1,000 ids, and CSV cannot say that there are more | CSV has no default limit |
| The Go client wrapped a bound after 2262 into another time | It saturates |
| A meter that had moved cost each of its groups a read of every month | Each group is asked only for the span of its partitions |

## Reads that wait take the places of reads that could go on

A fault run beside a fleet showed routers refusing queries for want of memory while only one group was away. A query reserves 2.5 MiB before its first
call, and waits up to 8 s for it. So 25 queries a second for a dead group fill the router's 512 MiB. Trying a paused cold store next showed the same thing one
layer down, in the store's 256 places for pages.

Each row has seven stores and 100 reads a second of each kind for 12 s, without retries.

| Fault | Reads that do not need what is away | Failed before | After |
|---|---|---|---|
| Two stores of a group killed | 1,200 of another group | 715, and 242 more took 1 to 2 s | 0 |
| The cold store paused | 1,200 of hot data | 958 | 0 |
| The cold store killed | 1,200 of hot data | 0, since a refused connection fails soon | |

| Option for the router | Why not, or why |
|---|---|
| Refuse at once for a silent group, with a trial now and then, as writes do | Reads would fail in every election. And with a hanging cold store, cold reads would take the trials from hot ones |
| Ask for a small first page, and reserve the rest afterwards | It adds a round trip to middling reads, and forks are planned from the first page |
| **Once waiting queries hold half the memory, those for a silent group wait without any** | Nothing changes until half of the memory is stuck |

Only the last was built. In the store, a page takes one of 128 further places when it first opens a cold scan.

One gap is left. A group whose hot reads are answered is not silent, so hanging cold reads on two or more stores can still fill a router for the 8 s that
they wait. By the code, the stores' cold places stay taken after that and further cold reads are refused at once; I did not measure it.

## Does the metamorphic test bite?

Its groups were one block each, summarized on the fly, so no merge ever ran under it. A second test now runs the real hot engine, keeper and catalog on a simulated clock, with random spans and
paces, and asks while points arrive. Its first version never copied a chunk in a merge, which coverage showed; it needed a busy meter and a midnight. I then planted four bugs. The first test passed with all of them.

| Planted bug | Seeds that failed, of 20 |
|---|---|
| A copied chunk moves by 1 ns | 3 |
| A cold merge spoils one maximum and keeps the counts | 17 |
| A hot scan skips the block that holds the start of the range | 20 |
| A cold scan skips such a segment | 20 |

Within ten minutes it also caught a real one: my change to `block.Newest` panicked on a group with no blocks.

## The dearest interface

Timed side by side, the command's table and Parquet took 8 to 12 times as long as JSON, where the Go client took under twice as long. For 2.4 million rows the table fell from 5.1 to 2.1 s without
`text/tabwriter` and `fmt`. Encoding Parquet's columns side by side first gained nothing (3.6 s): nearly half of the time was the reading task setting levels on values, most of them nulls. With that moved to the
columns' tasks it takes 1.1 s.
