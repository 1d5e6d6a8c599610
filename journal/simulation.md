# Simulating the cluster

## The problem

The promises fail, if they fail, where several faults meet: a disk forgets while a peer lags and the leader is cut off.
A run on real processes tries a few dozen faults a minute and cannot be repeated. We wanted the real code under hundreds of
thousands of faults, with each failure replayable.

## How tasks run

I weighed three ways and built one.

- **`testing/synctest`** gives a fake clock to ordinary goroutines, but not their order, so a seed would not replay.
- **State machines with no tasks** replay perfectly. But the router, the queries and the cold keeper are natural as blocking
  code, and a simulator that tests other code than ships proves little.
- **Coroutines** (`iter.Pull`) behind `sched.Runtime` let blocking code run one task at a time. Switching is 1.5% of a trial's profile.

The price is a discipline that no compiler checks: no channels, no mutex held across a wait, no map order. The replay test
hashes every step and every frame, in two processes, and passed on its first run. Raft draws its election timeouts from
`crypto/rand`, so a run replaces that reader, and seeds share out over processes instead of goroutines.

A seed costs 0.9 s of a quiet core and about 1.6 s of a busy one. The profile is flat. The one thing that stood out was
256 KiB of buffer for every sealed file written or read, which was 77% of all bytes allocated. The buffers are now smaller.

## Checking a summary exactly

Cold data comes back as count, minimum, maximum and sum, and some points may or may not have been stored. Bounds on the count would let
one lost and one doubled point cancel. So the nth point of a meter's bucket carries the load 2ⁿ: the sum is then a bit set of
the points present, and the count must equal its number of bits.

## What it found

| Found by | Bug | Fix |
|---|---|---|
| 33 of the first 100 seeds | After an outage of control, a freshly confirmed view still held the old time, so routers refused live points for good as `future` | 0d29fe4: the confirmation carries a time that a majority of clocks have not passed |
| 1 of those 100 | With two of its given control addresses silent, a node spent each report's time on those two, and stayed down for good | 1bea668: the search carries over between calls |
| 5 of 400, once a node could forget twice in a row | A replacement was promoted before the dead voter was removed. If it was lost too, two intact replicas of three were stuck as two voters of four | 308359e: the dead voter leaves first |
| 1 of 3,000 | A store whose clock was far ahead while control was silent pledged that far. Once it was the only member left to vouch for new ones, no scheme could change | 973eb45: a pledge rises only as far as two nodes agree |
| 1 of 12,000 | **One node won the same Raft term twice,** and replicas held different entries at one index and term. See below | 5e48a95: votes are asked for only once the term is synced |
| 3 of 12,000 | My fix of the third bug also removed voters that were merely down. One came back to a group that had dropped it and then lost another | c0a6523: only a lost disk leaves early |
| 1 of 12,000 | A delayed report from a control member's last disk made control replace the new member, and never add it again | 2d1b2d7 |
| 1 of 20,000 | A control leader woke from a pause of 17 s still leading. The reports that had waited for it looked fresh, so a live point was again refused as `future` | b0f041a: the present also follows the leader's monotonic clock |

All but the first and the last were found by requiring progress, not by the checks on answers.

### The term that was won twice

Seed 14810 at 973eb45 failed the mildest check there is: two followers never gave back the space of expired data. I suspected the hot
tier's file counting. In fact their cold catalogs had stopped following the leader's, and printing every applied entry showed why.
Entry 29 of term 3 was a batch of points on one replica and a catalog change on the other two.

With asynchronous writes, the Raft library holds back a candidate's vote for itself until its term is synced, but sends its
requests for votes at once. A node with a full disk won on the other two votes, sent entries, and lost power with nothing on disk.
It came back in the old term, stood again, and won the same term from a voter that had already chosen it. Raft takes two entries
with one index and term to be the same, so nothing ever repaired the difference.

A run of 3,000 seeds had passed over this. It needs a stall, an election and a power cut within a second or two on one node. There is now a fault
that does just that, a check that no term is won twice, and a directed test. With the fix taken out, the first seed to fail is 562, which
is too rare to be one of the planted bugs.

### The checker's own mistakes

Five of the 12,000 seeds failed to empty the bucket. In the three that I replayed, a change of retention, retried late, had overtaken
the one that the check relied on. Five more tripped the guard against messages that breed. One was a node answering all that had waited
out its pause. The other four counted, as one burst, all that a node had sent while its start waited for a stalled disk. I made the guard
need two bursts in a row, which was [too lax](#three-changes-to-the-trials-checked-afterwards).

I first blamed those four on answers piling up behind the stalled disk, and bounded that queue (c0a6523) before checking. The diagnosis was
wrong, but the queue was real: a stall of two minutes ended in 9,147 messages without the bound, and 389 with it.

It also missed a bug. After a retry inside the router, a stored point could come back as `too_old`. My record treated that refusal
as "may be stored", because I had read the code and knew that it could be. The bug was found another way (badf857), and with the
record made strict, 17 of 49 seeds show it. A checker should be written from the promise and not from the code.

## The long run

The first long run was stopped after 12,000 seeds, to fix what it had found. The second ran seeds 100001 to 120000 at 3279168, in 29 minutes on 12 busy cores.

| | |
|---|---|
| Simulated time | 13 days |
| Faults | 622,188, of which 23,883 were lasting |
| Points acknowledged, repeats included | 43.4 M |
| Answers checked, and audits of a replica | 2.5 M, and 2.9 M |
| Schemes on request, and by the autopilot | 314,057, and 7,225 |
| Runs that took writes within 2 s of the last fault's end | 19,268. All but one of the rest did within 8 s |
| Points lost, doubled, changed or misplaced | 0 |
| Seeds that failed | 11 |

Ten of the eleven tripped the old guard against bursts, and pass when replayed with the one that needs two in a row. The other is the last bug in the table, and passes with its fix.
Followers have since come to copy the leader's blocks, and batches and reports have new formats. That code has had 1,500 seeds, at 34a5104, with no failure.
Seeds 200001 to 200600 passed at 9dcba57, with the stricter checks below.

The third ran the same 20,000 seeds and 6,000 restful ones at 5f74b95, with resting replicas, in 25 minutes on 16 cores. Nothing was lost, doubled, changed or
misplaced. Seeds 104866 and 1000102010 failed, both since a replica never became whole. A file that had been copied and verified was trusted until the machine next
opened, even once it was reported damaged, and the damage was what kept the machine from opening. Both pass at 6ccf44d, which forgets such a file,
and so did 4,000 new seeds from 300000 and 1,200 restful ones.

## Three changes to the trials, checked afterwards

A fault test may be replaced only by one as strict. Three changes were made while seeds were failing, so each was checked again by experiment.

| Commit | Change | Verdict |
|---|---|---|
| 8edc8f3 | Two bursts of 5,000 messages in a row fail a run, where one did | The old guard was wrong, but the new one was too lax. Replaced in 36084fd |
| 3279168 | The directed test of the term won twice kills no store, and waits 10 s instead of 4 | Stricter. With the fix taken out, the earlier test passes and this one fails |
| 7979308 | A new fault; and before expiry is checked, a wait of 10 s and a second restoring of the retentions | Right in its reason, but laxer than it needed to be. Tightened in 36084fd |

**The bursts.** The numbers of the ten seeds were not recorded. A replay of 3,230 of the 20,000 with the old guard, 626 of them only through the faults, met none of them.
So the verdict rests on smaller bursts in those runs and in about 5,000 like them, with every message counted by kind, and on a directed fault. They had three causes.

- **A node wakes from a pause.** In seed 100483 at 3279168, 1,224 events had waited for 11.8 s, and the node sent 2,156 messages, nearly all answers to heartbeats and appends.
  In 60 directed runs, about half with a pause of 30 s, a woken node sent at most 2.2 messages for each event that had waited. One of them tripped the old guard. Nothing bred.
- **A node starts slowly.** The old guard skipped it until it was up, and then counted up to 23 s of its life as 100 ms. It was mostly refusing retried writes and queries. Seed 116376 counted 4,302 messages that way, over 10.8 s in which the node had received 4,314.
- **The cluster forms slowly,** and the first count covers all the time before. My first guess was that this explained the ten, but in none of the 20,000 seeds with early faults did that count pass 2,500.

None is a fault of the system. But two bursts in a row let any single flood pass, such as the 9,147 messages above: with 6,000 messages planted in one tick of every
store, 20 seeds of 20 passed. The guard again fails on one burst. It now counts a starting node as it goes, and allows a woken one an answer for each event that waited.
It passes the 60 directed runs, and the flood is a planted bug, which seed 7 catches.

One waste showed, and remains. A leader that is probing a follower sends its probe again for each heartbeat that the follower answers. In seed 100483 the woken node got the same
entries 115 times. A probe holds up to 1 MiB, and the simulator's data is too small to say what that costs.

**The retentions.** A request that is still being retried may rightly take effect after a later one. But the wait added 10 s to the limit of 180 s, and restoring
in every run would have hidden a setting that changed back by itself. The wait now counts against the limit, and happens only if such a request began in the last 10 s.

## Whether the checks can fail

After the first two fixes, 2,400 seeds passed, which says as much about the trials as about the cluster. Planted bugs and
coverage showed that the trials were too kind.

- **"An old copy of a disk votes" survived 300 seeds.** The leader was nearly always still there to repair the node. The fault now
  holds one peer back first, and lets the restored node reach only that peer.
- **"Serve a block that fails its checksum" survived 300 seeds.** A few flips in small files were seldom read before the files
  were merged away. A fault may now flip a hundred bits, and the cold store garbles reads.
- **The autopilot made 6 schemes in 100 seeds,** because the load was below what it cares about. Some seeds now triple the load and
  rest the operator, and it makes about 34.
- **Coverage showed that no seed made a running node give up its disk.** The two faults that I added for that path found the third bug above.

The first seed that catches each planted bug, at 973eb45 (the last two were added just after):

| Planted bug | Seed | Caught as |
|---|---|---|
| Acknowledge before the sync | 1 | progress |
| Acknowledge before the commit | 1 | changed |
| Carry on after a failed sync | 10 | progress |
| Checkpoint files are not synced | 1 | progress |
| An emptied disk keeps its identity | 2 | lost |
| An old copy of a disk votes | 51 | lost |
| Threshold below the horizon | 1 | diverged |
| Guess past the horizon | 1 | lost |
| End a partition with no fence | 5 | diverged |
| Trust the pledges of some members | 15 | lost |
| Read from a stale timeline | 16 | lost |
| Read from a deposed leader | 4 | lost |
| Drop before the cold commit | 3 | lost |
| Hand over time that is still open | 1 | lost |
| Sweep an upload in progress | 3 | progress |
| Store a resent point again | 26 | lost |
| Serve a block that fails its checksum | 11 | changed |
| Follow the fastest clock | 2 | refused |
| Judge the future by a stale time | 18 | refused |
| Ask a group once for each partition | 1 | doubled |
| File a point under its neighbour's partition | 1 | misplaced |

I expected the missing sync to show as lost points. It mostly shows as a cluster that will not come back: the marks notice that
the disks forgot, and the nodes refuse to vote. Of 60 seeds with that bug, 23 failed on progress, 3 diverged and 2 lost a point.

## One fault at a time

The longest wait of a write over 30 seeds, with default settings, in simulated time with round trips of about a millisecond. No write was refused.

| Fault | Longest wait |
|---|---|
| A store is killed, loses power or is wiped | 1.19 s |
| A store is stopped in order | 12 ms |
| A store's disk stalls or fills | 1.28 s |
| A store is not heard | 1.16 s |
| A store hears nothing | 2.94 s |
| The control leader is killed, loses power or has its clock jump; all of control loses power | 5 ms |

The store that hears nothing is the worst. Its heartbeats still go out, so its followers wait for it to notice and step down.

## Costs as the cluster grows

An idle cluster with default settings, two partitions a node and 6% routers. Each figure is the busiest node of its
role. Messages are those sent and received in a second.

| Nodes | Store | Its peers | Control member | Router | Store, control away | Router, control away |
|---|---|---|---|---|---|---|
| 40 | 106 | 8 | 190 | 6 | 152 | 128 |
| 200 | 106 | 7 | 698 | 6 | 188 | 668 |
| 1,000 | 106 | 6 | 2,790 | 6 | 326 | 3,187 |

A store's idle cost is flat, at 9 kB and 71 wake-ups a second. The busiest control member handles 1.25 MB/s at 1,000 nodes. While control is
away every router polled every store for pledges, so a store's cost then grew with the number of routers; they [now share that](scaling.md#pledges-were-all-to-all). Computing takes no simulated time,
so these runs say nothing about how long a large cluster takes to form.

## A planted bug that the trials stopped catching

The read from a deposed leader, which seed 4 once caught, later took 557 seeds, and after a few more changes of schedule 1,000 missed it. It needs a new leader's write and a read from the old one before that steps down. A directed test sets up
that moment, and is now what must fail with the bug planted (`83ed1e5`). So the trials are no evidence for that part of the read path.

## Newcomers that were wiped before they voted

One resting seed of 2,400, 1000301490 at `04c62c4`, never recovered. Control had been rebuilt from one member, and both newcomers lost their disks while they were still learners. The view does not say who votes, so it showed
one living member of three, and the planner left the group alone for want of a majority that it had. Nothing was lost, but control stayed on one node.

Control now replaces a member that lost its disk whatever the view shows, since the change counts only if it commits (`eea16d9`). A data group after `recover` had the same hole. There the proof is a leader that still reports
6 s after the loss.

Those two cases, and an older one for a member that is being replaced, are now one rule: a leader that outlasts the loss of most members proves a majority (`e59fa5e`). It also covers newcomers that died, which neither case did.
Leaders could have reported their voters instead, but that changes the report's format, and the list is stale just when a newcomer is promoted and lost.
