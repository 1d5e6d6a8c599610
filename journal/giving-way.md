# A store that half fails

## The problem

A killed store cost writers 0.3 s. One that was paused cost 1.3 s, and reads 2.7 s. With a one-way cut, a slow link or a stolen processor, writes waited 3.5 to 15 s and were refused.
Each fault had its own rule: a stalled disk, a hung machine, a leader that got no writes, and control's count of the seconds in which routers called a store slow. Routers cut every attempt at a third
of its time, and had two more rules to undo that on slow disks.

## Options

| Option | Outcome |
|---|---|
| Let control act sooner | Not built. Reports come once a second |
| Shorter attempts and election timeouts | Not built. A write that is resent to a slow leader adds to its work, and a slow leader is not silent |
| Routers accuse a store, and its followers take over | Not built. A router cannot tell its own trouble, or a slow late point, from the store's |
| **The leader measures how long its callers wait, and gives way to a member that would do far better** | Chosen |

Every frame already bore the time on the cluster's beat. So a store can see how long a write queued before it was read, which we had thought only a router could know. That costs two atomic additions a call.

Two things go with it. Followers that have had no recent message stand in turns after 0.5 s, as they already did when a connection closed. And a router no longer times out an attempt: after 0.15 s without any answer
from the group it asks the leader, after 0.25 s all members, and it resends as soon as there is another leader or route. An idle or healthy group sends nothing more.

## Results

Three one-core stores with their data in memory, two routers and open-loop load, on a 32-core machine whose load average from other work was 30 to 190. Routers, control and the generator shared two cores.
"Before" is `5a33f830` at 1.6 to 2.0 M points/s, with the range found earlier on `d5497f8` at 2.4 to 2.6 M in brackets. Each figure is the longest write of one run, in seconds. C is collectors' traffic, and S scattered ids.

| Fault | Before | First design, 2.4 to 2.6 M/s | Second, 2.8 to 3.2 M/s | Last, 2.4 to 2.8 M/s |
|---|---|---|---|---|
| Pause | C 1.2 (1.4) | C 0.75 | C 0.73, S 0.78 | C 0.89, S 1.1 |
| Syncs of 0.3 s | C 1.3 (1.5) | C 0.80 | C 1.1, S 1.4 | C 1.0, S 1.1 |
| Zone cut off | C 1.4 (1.3 to 2.2) | C 0.89 | C 2.6†, S 1.3 | C 0.91, S 1.2 |
| One-way cut | C 0.27, and 176 reads failed (7.3 to 7.8*) | | C 2.9†*, S 0.92 | C 2.7*, S 0.94† |
| Link of 150 or 200 Mbit/s | S 5.1* (0.8 to 3.5*) | S 0.79 | C 0.36‡, S 1.4 | C 0.91 and 0.41‡, S 0.43 |
| Stolen processor | S 0.38 (4.3 to 14.6*) | S 0.73 | C 3.1†, S 2.7* | C 1.3†, S 0.63 |
| All killed for 2 s | C 11.7* (10.8 to 15.5*) | C 17.1* | C 24.7*, S 9.7* | C 8.7*, S 8.7* |

\* Some requests were refused. † The noise had made writes late before the fault. ‡ The store had already given way.

A final pass of the last design at 2.8 M/s (C) and 3.2 M/s (S), while the load average rose to 141, was worse. S gave 0.98 s for a pause, 3.5* for a zone, 1.6 for slow syncs and 5.8* for a stolen processor.
C gave 2.6†* for slow syncs, 0.98† for a link, and 10.7†* and 10.6†* for a one-way cut and a stolen processor, where writes waited 10 s before the fault too. We did not find out why the S runs refused. The likely cause is a standby with no time left.
`tools/failover/run.py` at 2.3 M/s (S), with stores 33 to 41% busy, refused nothing: 0.63 s for a pause, 0.79 for syncs, 0.76 for a zone, 0.33 for a one-way cut, 1.28 for a link and 0.44 for a stolen processor.

So the goal of 1 s is mostly met with room to spare, and in under half of the runs at the peak. A new leader is usually in place 0.5 to 0.7 s after the fault. What follows is bound by the processor: with three stores, both of a store's groups have the same standby,
which is then full for two or three seconds. The slowest case is a leader that reaches only its spare, since the lead moves twice. That refused 27 requests in the run above, whose slowest answer took 1.5 s.
In the simulator, where computing takes no time, all 14 kinds of fault stay under 1 s.

A scheme change every 5 s among 2,000 partitions gave a worst window of 175 ms. With 120 partitions the bench moves every meter at once, and windows reached 1.2 and 1.7 s. A refill after a wipe gave 213 ms.
In the four seconds after a store's return, the worst second was mostly 240 to 330 ms, and up to 0.9 s, against about 200 ms before the fault.

## Flapping

The first design passed every simulated noise, and flapped on real processes. When all meters were new at once, every store was late, but not equally.

| Rule for the successor | What happened |
|---|---|
| A third of the leader's delay | With a slow link it took 2.4 s. The successor was late too, since it waited for the same store as a follower |
| Half of it | Two to four needless handovers in most runs that began with a burst, and a lead went back to the starved store |
| Not busy, by the machine's idle time | Other programs at the lowest priority made every store look busy, and a stolen processor cost 2.7 s |
| **A third, without its waits for followers; one that is late, busy itself or on probation claims more** | In 15 runs, one store gave way before the fault in two. Both had writes waiting for seconds from noise |

A leader that has over 90% of its cores is overloaded, and not failing, so it leaves the matter to control. That rule was written with the second design but not connected, which only a later reading showed: its table test passed.
Even so, 15 s of overload on all stores moved no lead, and neither did 4.5 minutes at a quarter of the load on the noisy machine. With the last design, 12 s of overload and 4 minutes at 30% moved none either. The final pass had more handovers than its faults needed in two of its eight runs, which we did not examine.

The simulator found three more. A node that led nothing knew nothing of a slow network, and attracted every lead. A far leader took itself for unreachable, because each question waited for the last one's answer.
And control's rule that a quarter of late answers make a store slow moved leads on noise alone, so it went. The test that it was made for failed on many seeds before, and on none of 40 now.

## What else went wrong

- **A handover waits in the queue that it is meant to escape.** On a choked link Raft gave up the transfer after 0.6 s, again and again, and writes waited 2.1 to 2.8 s. The leader now tells its successor to stand without waiting for an
  acknowledgment, and followers count an old message as none. That gave 1.06 s.
- **A one-way cut may take only the connection for reads,** since the store has dialled the other. Writes were fine, and 176 reads failed. Reads now move to the main lane.
- **A read past the horizon** tried control and the pledges in turn, and the failed node held up both: 1.2 s. It now takes whichever answers first.
- **One audit under a slow link found 94 points missing.** That build had a bug which made scans of blocks skip rows, and it fails the same command in the same way. [lost-94](lost-94.md) has the runs.

## A stop of all nodes

Replicas waited out a random timeout, and one store won three of six elections and replayed them on one core. Now they stand at once, a leader that has to replay passes the lead to the preferred one, and other replays wait.
The preferred leaders were in place 0.3 to 1.7 s after the last store had started; before, any leaders took 1.2 s and those 25 s. Writes flow 2.2 to 4.1 s after it, against a goal of 3 s. All of that is the replay, of which the table of meters was over 60%.
The new open window came in between, and the noise was larger than each step, so we cannot say what each gained by itself.
