# What does a replica remember of meters that moved, or after a restart?

[A later entry](frames.md) replaces this design.

The table of meters is a hint: it may call a new point suspect, which costs a look-up of about 8 µs, but never the reverse. That leaves a choice of how much it knows, and when.

## Meters that moved

A moved meter stayed in its old group's table for a late window. With a tenth of the fleet moving every 20 s, the whole fleet's servers passed 40 GiB.

A table can be replaced by one that takes over only some meters. It now leaves out those whose range belongs to another group. For safety, any meter that is added later is suspected of every time up to the newest that was
left out. Meters that are merely silent stay, or a backlog from them would be looked up point by point. A planted bug that drops the suspicion is caught in the first seed.

`wattshed bench --meters 6000000 --scattered --partitions 2000 --duration 330s --heat-for 0s --reshape-every 5s`, on 3 CPUs. Memory is 2.4 GiB after 30 s.

| Version | Memory, GiB | CPU-s, against the first row's beside it | Hot bytes a point |
|---|---|--:|--:|
| Keep moved meters (`493f948`) | 5.1 and rising | | 12.3 to 12.7 |
| Replace at a quarter idle, and take over at once (`3112d01`) | Level, at most 3.4 | 478 against 426 | 10.6 |
| At 40%, after a flush period; fewer rosters (`53a4a51`) | 3.4 to 5.2 | 412 against 404 | 7.4 |
| At a quarter, after half a period, one table at a time (`5d295ab`); 400 s | Level from 270 s, at most 4.0 | Not paired | 7.7 |

The second row's cost was not the new table. Late points of forgotten meters were all looked up, 7% of the servers' CPUs. So the old table now stays for a while, and a meter that still gets points moves over by itself. In the third row all the
groups then held two tables at once, so they take turns.

The run also showed that every flush wrote a whole roster, larger than its run, since newcomers always exceeded a sixteenth of the table. The main roster is now written again only once the rewrites of the newcomers' roster have cost as much.

## After a restart

The table was learnt from the runs at once. That filled it in order of id, so the guess that a collector keeps its order failed from then on: probing the index was 7% of all samples after one store's return. Learning now waits until the replica has caught up and
its points have filled the table, unless look-ups have already cost as much as a pass would.

That did not make a store ready sooner. With 20 M meters at 2 M points/s and a store away for 20 s:

| Version | Server CPUs | Ready after | Longest wait meanwhile |
|---|--:|--:|--:|
| Learn at once, and replay everything (`493f948`) | 4 | 26.6 s | 249 ms |
| Learn late, and replay everything (`5d295ab`), on a busier host | 4 | Over 40 s | 8.2 s |
| Rest until the leader's next checkpoint (`299df3f`) | 6 | 6.6 s | 180 ms |

The rows differ in more than the code, so only the last one's kind of gain is sure. A store replayed a minute of log for four groups at once, although the other two stores applied it without its help. It now
[rests](resting-replica.md), copies each leader's next checkpoint, and replays the few seconds since. The groups come to that in turn.

So "ready" now means less: the store logs and votes, and each of its groups has a current majority without it. In that run it led its two groups again 12 and 49 s after its restart. While the others are not current it is not ready, which keeps a rolling restart from
stopping the only member that applies. The simulator's restarts take this path in 58 of 60 seeds.

## Where the time to be ready goes

With 40 M scattered meters at 4 M points/s, and a store away for 20 s, we logged each replica's state every second:

| Seconds | What happens |
|--:|---|
| About 1.5 | The store reads and checks its own log |
| 6 to 11 | The leaders send the 2,400 to 2,900 entries that each of six groups has missed, at 300 to 600 a second, while 120 a second more arrive |

Two things competed with the second row. A replica began to apply before its first tick told it to rest, and finished that batch of 64 entries. Those are slow, about 10 a second, since their times overlap the checkpoint's
and every point is looked up. That took up to 2 cores for 5 s, and was then thrown away. And it copied checkpoints that were too old to end its skip. It now stops at the next entry, and copies once its log is full (`ca612d6`).

| Ids | Ready after, before | After |
|---|--:|--:|
| Regional | 6.3 s, and 6.3 s with only [the changes to memory](fresh-memory.md) | 4.3 s |
| Scattered | 15.8 and 13.7 s, and 12.7 s with only those | 11.7, **20.0**, 11.0 and 11.0 s |

Other work shared the disk, and the run of 20 s was not logged. So the goal of 10 s is met with regional ids, and missed with scattered ones, whose entries are twice as large.

We guessed that the leader's 256 KiB for each read was the limit, and let a read go on for a millisecond. That gave 12.1 s, and was dropped. By our estimate the one disk then carries over 900 MB/s: two leaders read what the third store
writes, beside three live logs. We did not try it with a disk for each store.
