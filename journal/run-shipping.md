# Does every replica flush?

## The problem

In a real cluster (3 M scattered meters every 1.5 s, a late window of 60 s, 6 CPUs, `57ba13d`), `perf` gave the hot tier about 1,000 of a point's 2,100 ns:
570 to apply, 300 to flush and 125 to seal. All three replicas sorted and coded the same points into runs.

## Options

| Option | Verdict |
|---|---|
| Each replica flushes when it likes | The start. Flushing was 14.4% of the servers' samples |
| Followers copy the leader's runs (`28abf0c`) | Kept. 7.0%, the copies included |
| No follower applies; each replays when it has to lead | Not built. A group has 30 M points between two flushes at the peak, which is seconds of replay. [One follower](resting-replica.md) can do so |
| Followers keep points in memory until a block comes | Not built. [That took 1,971 B a meter](open-window.md) |
| Followers flush whenever the floor rises, with no new entry | Not built. The floor stands still while control is away, and it rises for all groups together |

The two runs' totals were the same, 465 and 467 k points a CPU-second, because the machine had grown busier: the router's share rose from 7.8 to 9.5%. From
then on we compared shares of one profile, or runs side by side.

## How it works

When its flush is due, the leader commits an entry of one byte, and every replica freezes its memtable there. A checkpoint records the index of the one that it
grew from. A follower asks for the leader's checkpoint with its own two indexes, and if there is one it fetches the new runs and their rosters.

Nothing rests on the mark. A follower writes its own runs if it froze elsewhere, if the leader changes or takes longer than a flush period, or if a file comes damaged.
It freezes unasked after two periods. One flush of its own at a mark brings it back in step. A planted bug that compares only the later index loses a point in the first seed.

A follower never needs its meters in one sorted list, so it no longer merges them. It pays for that in its first flush as leader, beside the writes.

## The price

- A fault in the leader's coding of a run now reaches every replica, as one in a block already did.
- The replicas of a group write and remove their files at the same moments. Groups therefore take turns by the wall clock and their number, not by a phase that each store draws.
- On one disk, those bursts stalled the log. So we timed a loop of 256 KiB direct writes and syncs beside three writers of 192 MB each, twice:

| Beside | The log's sync, median | p90 | Longest, ms |
|---|--:|--:|--:|
| Nothing | 0.7 to 0.8 | 1.1 to 1.8 | 3 to 11 |
| Writers that sync every 16 MiB | 8.0 to 10.3 | 19 to 22 | 21 to 25 |
| Every 4 MiB | 4.4 to 6.0 | 6.7 to 10.6 | 9 to 13 |
| Every MiB | 1.7 | 2.7 to 2.8 | 4 to 6 |
| Removing the three files | 0.7 to 0.8 | 1.1 to 2.2 | 36 to 65 |

We had suspected only the writes. Removal is worse, probably since this file system discards freed blocks, and a seal frees seven runs on each replica. Files are now synced every 2 MiB, and
removed one at a time with a pause (`727c2c9`). The rows `ids-96`, `decimals` and `backlog` had worst windows of 564, 302 and 559 ms. At `9e39fcb`, with all the changes of
that day, they have 91, 89 and 107 ms. We did not find out how much of that each change gave.

A single very large file, such as a merged block of 8 hours, still leaves in one piece. What that costs is not measured.
