# How fast a replica is copied

## The problem

A new replica asked its leader for 1 MiB, wrote it, and rested for as long as all that had taken. A leader with no idle time held each chunk for 100 ms, and the rest doubled that.
A full group is 209 GB, so at 11 MB/s it stayed on two copies for five hours, while the third member and the cold store had the same files and sent nothing.
[On separate machines](real-machines.md#twenty-six-minutes-three-ways) that delay once cost a group its majority.

## The floor

The receiver has to take each byte from a socket, check it twice and put it in the page cache. I put that at about 1 ms a megabyte, and measured 1.5 to 1.7. So 250 MB/s is 40% of a core, which a store at the peak
does not have, and 100 MB/s is 16%, which it has. A sender pays 1.2 to 1.4 ms, on loopback. On small machines with tunnelled networks a megabyte may cost 8 ms, and no design gives 100 MB/s there beside live writes.

## What is shared out

| Option | Outcome |
|---|---|
| Each source takes whole files | Not built. A merged block is up to 17 GB, so one slow source would hold the last file for 25 minutes. Blame for damage is exact, though |
| The same, with idle sources taking over a file | Not built. The last file still comes from one source, a chunk at a time |
| **Each chunk goes to the source that should give it first** | Kept. An overdue chunk is asked of a second source too, and the one that lost that race rests. Two files are under way at once, so that one arrives while the other syncs |

A file's hash does not say whose chunk was bad. After a mismatch the file is taken from one source at a time, and compared with a checksum of each chunk of the first attempt. The culprit is told, and is then asked only for what no other has.
So damage costs up to two more copies of at most two files.

Simulated, with three sources behind links of 131 MB/s (`go test ./internal/replication/transfer -run Share -v`):

| The first source is | Sound | Slow, busy, dead, silent or empty | Damaged in every file |
|---|--:|--:|--:|
| MB/s | 372 | 244 to 265 | 143, over only six files |

## How hard to press

The scheduler sees the processor, but not a queue on a link or a disk. So a source is asked for one more chunk at a time after each answer that met under 20 ms of queue, up to 8.

- **Halving after a slow answer was wrong.** All the answers of one burst are slow together, so the window fell to 1 and the source then rested: 179 MB/s from two links, against 247 with one step down for each.
- **Each source resting half the time was not enough.** Three of them filled one link of 100 Mbit/s. They now rest for each other when none is quick.

With all of a cluster's traffic behind one deep queue (`tc` on loopback), so that a write crosses it about six times; one run each:

| Link | Before: MB/s, longest write | Resting apart | Resting for each other |
|---|---|---|---|
| 1 Gbit/s | 55, 20 ms | 118, 81 ms | The rule does not apply |
| 300 Mbit/s | | | 29, 151 ms |
| 100 Mbit/s | 8, 99 ms | 11, 401 ms | 6, 276 ms |

So on the slowest link this design is worse than the old. I take the 276 ms to be the first three chunks, which are asked for before anything is known.

A sender with no idle time gives urgent copies 60 MB/s in all, so that two make up the goal. That would overload a tunnelled machine. So the floor lapses to 20 MB/s whenever a live write has waited for 100 ms, for a time that doubles up to 2 minutes.
That rule has been tested only in the simulator.

## Each change by itself

One group of 450 MB, stores on one CPU each of a busy machine, cached files, and a bucket that takes 20 ms a request. One run each, in MB/s:

| Busy loops on | Before | Both peers, with the window and the floor | The bucket too |
|---|--:|--:|--:|
| No store | 144 | 438 | 432 |
| The leader | 11 | 437 | 385 |
| All three | 11 | 88 | 216 |

The first row is the window, the second the other survivor, and the third the floor and then the bucket. The ceiling is 500.

On a quiet machine, in turn with `d5497f8`, three runs each. Another rig ran beside them on other CPUs and the same disk.

| Busy loop on | `d5497f8` | `357d6d7` | Longest write, now |
|---|---|---|--:|
| No store | 138, 142, 124 | 471, 487, 457 | 20 ms |
| The leader | 11, 11, 11 | 272, 472, 428 | 19 ms |

These copies last a second or two, from cached files. No copy of a full-size group has been run.

## Under load

Three stores, a router and the generator shared three CPUs of a machine whose load was about 100. The cluster took 1 M points/s from 3 M meters. One store was emptied, and then refilled six groups, of which one had 670 MB.
These runs were not audited. An earlier one at 300,000 points/s was, and was clean; it copied its 90 MB at 77 MB/s.

| | Stores' processes before the fault, % of a core | MB/s | Longest wait in the refill's 10 s |
|---|---|--:|--:|
| `d5497f8` | 33 to 42 | 19 | 161 ms |
| Now, three runs | 21 to 36 | 288, 372, 162 | 145, 238, 363 ms |

I have only the longest waits, so the third run may have missed the gate. The same test on the quiet machine ran into my own time limit in all six runs, and gave nothing. So the goal at a true peak is likely, and not shown.
