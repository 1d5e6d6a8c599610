# Checking the promises from outside

## The problem

The simulator runs the real logic, but not HTTP, TCP, the kernel's file systems or the command line. Its checks were also written with the
design in mind, and so can share its blind spots. This check was written from the public interface before reading any server code. It sees only
what clients send and get back.

## Choices

| Question | Chosen | Passed over, and why |
|---|---|---|
| Check during the run, or afterwards? | Afterwards, from a file | A check during the run cannot use later knowledge, such as which of two rival values won. A file can also be edited, to show that the checker can fail |
| How to check a summary? | Each point has a power of two in one field, so the sum names its points | Bounds on count and sum alone would let one lost and one doubled point cancel. They remain for rows over several meters |
| How fresh must a read be? | It must hold all that was acknowledged, or read by anyone, before it began | Allowing 5 s, as the benchmark does, would hide a stale leader |
| How to cut one direction between two local processes? | One proxy before each node, which finds the caller by its socket in `/proc` | A node advertises one address, so a proxy for each pair does not fit. Firewall rules need root and affect the whole machine |
| How to hit a handover? | Watch the cold store's folder, and strike the group's leader as its object appears | A hook in the server would put test code in the product |
| How to fill a disk? | First a tmpfs, then ext4 on a loop device | A tmpfs cannot lose unsynced data. Shutting ext4 down without a flush gives a power cut on one machine too |

## What it found

**A stored point was refused as `too_old`.** The very first run, 25 s long, showed it 102 times, counted by field and read. A leader committed a write while its answer
was cut off. The router tried again by itself, by when the point's time had closed, and passed that refusal on. The write API warns that an
earlier attempt may have been stored, but this client had made only one. The same path could give `overloaded` or `scheme_unsure` for a stored
point, and so could a relay that was given up on. After an unanswered attempt, all three now become `unavailable`.
No run here has enough groups to use relays, so `TestAPointThatALostRelayStoredIsNeverCalledUnstored` checks that half.

The simulator had been producing this all along, but its ledger allowed any `too_old` line to be stored. With the ledger made strict and
the fix taken out, seeds 2, 5, 12 and 17 to 22 fail, among others. The gap was in the check, not in the faults.

**Five surprises for a program written only against the public API.** The conformance test found the first four, and reading the flags the last.

| Request | What happened | Now |
|---|---|---|
| A split without `at`, right after the first points | No load was reported yet, so `m000` to `m999` were cut at `U` | Control waits up to 1.5 s for a report |
| `to=9999-12-31T23:59:59Z`, or a huge integer | 400 | That side of the range is open |
| 50,000 `meter=` in a form | 400, by Go's default limit of 10,000 | The limit is 200,000 |
| `--partitions` without a sample | Refused | Even cuts |
| `--listen 0.0.0.0:…` without `--advertise` | Refused | The host name is advertised |

## Runs after the fix

On one busy 32-core machine, with 3 to 7 stores, shared or separate control members, and faults of up to 30 s. No promise was broken.

| Seed | Seconds | Faults | Rounds | Lines acknowledged |
|---|---|---|---|---|
| 2 | 150 | All but power | 38 | 124,100 |
| 3 | 150 | All but power | 20 | 104,855 |
| 4 | 150 | Damage only | 42 | 124,739 |
| 5 | 240 | All but power | 25 | 189,536 |
| 6 | 240 | All but power | 86 | 203,447 |
| 7 | 240 | All but power, at four times the load | 67 | 815,503 |
| 8 | 240 | All but power, five control members | 50 | 190,916 |
| 9 | 100 | Power only | 40 | 75,540 |
| 10 | 100 | Full disks only | 17 | 71,539 |
| 12 | 300 | All | 37 | 241,682 |
| 13 | 300 | All | 96 | 252,283 |
| 14 | 300 | All, with 6 s hot and 20 s cold | 85 | 237,066 |
| 15 | 180 | All | 53 | 149,666 |
| 16 | 180 | All, with 10 s hot and 20 s cold | 44 | 145,162 |

On four 2-core machines, each a store and a router and three of them in control, with the clients on a fifth:

| Seconds | Faults | Lines acknowledged | Broken |
|---|---|---|---|
| 200 | Power lost on all four at once, 4 times, and on one, 3 times. 5 partitions, one of them one-way | 156,407 | None |
| 125 | 20 ms round trips with 2% loss. Power lost on all 3 times, and on one once. A wiped disk, a slow disk, a clock an hour ahead, a one-way partition | 256,175 | None |

## Runs at 9dcba57

Batches, reports, the copying of blocks and the reading of the log for a lagging follower had all changed since. Six runs of 240 s shared 10 cores with
`test/conformance`, which passed. Each was run once, and no promise was broken.

| Seed | Flags of `faultrun run -for 4m` | Faults | Rounds | Lines acknowledged |
|---|---|---|---|---|
| 21 | | All but power and full disks | 33 | 202,967 |
| 22 | `-small-disks` | All | 32 | 193,497 |
| 23 | `-small-disks -controls 0 -stores 3 -longest 8s` | All | 57 | 194,596 |
| 24 | `-longest 6s -feeders 30` | All but power and full disks | 66 | 597,799 |
| 25 | `-small-disks -longest 6s -hot-retention 10s -cold-retention 20s` | All | 59 | 197,322 |
| 26 | `-controls 0 -stores 4 -longest 30s` | All but power and full disks | 19 | 151,903 |

## With resting replicas, at 5f74b95 and 6ccf44d

Resting replicas had come since. Thirteen runs with new seeds went two at a time on 4 cores, with their files and disk images in
memory. Each was run once, and no promise was broken. `test/conformance` passed at both commits. The second differs by one line, for a fault that the
simulator found meanwhile and these runs did not: a copy that was damaged before it opened was never mended.

| Commit | Seed | Seconds | Flags of `faultrun run` | Rounds | Power cuts, full disks | Lines acknowledged |
|---|---|---|---|---|---|---|
| `5f74b95` | 7101 | 240 | `-small-disks` | 32 | 3, 2 | 195,534 |
| | 7102 | 240 | `-restful` | 28 | | 201,878 |
| | 7103 | 240 | `-restful -small-disks` | 26 | 2, 1 | 194,328 |
| | 7104 | 240 | | 35 | | 198,450 |
| | 7105 | 240 | `-small-disks -controls 0 -stores 3 -longest 8s` | 53 | 6, 3 | 189,607 |
| | 7106 | 240 | `-restful -controls 0 -stores 3 -longest 8s` | 34 | | 194,592 |
| | 7107 | 240 | `-small-disks -longest 6s -hot-retention 10s -cold-retention 20s` | 64 | 7, 3 | 200,116 |
| | 7108 | 240 | `-longest 6s -feeders 30` | 64 | | 613,634 |
| | 7109 | 240 | `-restful -small-disks -longest 6s` | 49 | 2, 2 | 200,271 |
| | 7110 | 240 | `-controls 0 -stores 4 -longest 30s` | 27 | | 175,989 |
| | 7111 | 75 | `-small-disks -only power -longest 6s`, ended early to change commits | 23 | 23, 0 | 53,550 |
| `6ccf44d` | 7112 | 210 | `-restful -small-disks -longest 6s` | 46 | 3, 1 | 172,120 |
| | 7113 | 210 | `-only damage -longest 6s` | 51 | | 177,733 |

That is 532 rounds and 2,767,802 lines. In 11 rounds a fault found nothing to strike.

No separate machines could be had then. Those runs were [repeated later](#on-separate-machines-again).

Holding the manual against the tests left a few claims that nothing checks, which [Testing](../docs/testing.md#what-is-not-checked) lists.

## Other reads, and a fleet beside them

The clients now also ask `band`, `top`, `latest`, `silent`, `meters` and a PromQL sum. Each answer is held against the same ledger, with a rule for
which points its question may leave out.

| Commit | Seed | Flags of `faultrun run` | Rounds | Lines acknowledged | Broken |
|---|---|---|---|---|---|
| `4790b39` | 8101 | `-for 5m -longest 6s` | 75 | 252,007 | **8 writes answered after more than 4 s** |
| | 8102 | `-for 5m -longest 6s -restful -hot-retention 10s -cold-retention 20s` | 56 | 248,561 | None |
| `b0f501f` | 8101 | As above, with its CPUs nearly to itself | 76 | 253,641 | None |
| | 8104 | `-for 3m -controls 0 -stores 4 -routers 2 -feeders 4 -longest 6s`, three nodes on arm64 | 51 | 60,925 | None |
| | 8105 | `-for 4m -small-disks -controls 0 -stores 4 -routers 2 -longest 8s`, 10 s hot and 20 s cold | 56 | 187,624 | None |

The eight late answers took up to 4.13 s. They began within 20 ms of each other, on all three routers, while both runs and a compiler shared six CPUs. A router's
wait ends at one deadline of 3.5 s, so I put them down to starved processes. The second run of that seed agrees with this, but does not prove it.

`-fleet` then put the benchmark's load on the same cluster: three stores with ext4 loop disks on one real disk, and two routers.

| Commit | Seed | Fleet and CPUs | Faults | Fleet's points acknowledged | Audit of a tenth |
|---|---|---|---|---|---|
| `f0193be` | 8103 | 10 M meters on 6 | 56 of all kinds, back to back | 132 M | Clean |
| `e877107` | 8106 | 30 M on 12 | 45 of all kinds, back to back. The generator gave up after 90 s | 19 M | Clean |
| | 8107 | The same | 10 network and power cuts, 20 s apart | 142 M | **Did not finish**: a group was still catching up |
| | 8107 | The same | The first three of those | 167 M | Clean |

The recorded load's own checks held in all four. The first showed that [reads of a dead group starved the others](queries.md#reads-that-wait-take-the-places-of-reads-that-could-go-on).

**Recovery from a power cut of all was far too slow at 2 M points a second.** In the last run, the ten-second windows after the cut stored
382, 1,102, 410, 179, 156, 131 and 117 thousand points a second, with no further fault and about six cores busy. In the run before it, the fleet stored nothing
from the first such cut until its generator gave up. After the last, one group's leader stayed for 127 s before the cluster settled, and further power cuts had kept
restarting the work. The backlog from the two network partitions before the cut was gone within 25 s of the second.

```sh
faultrun run -seed 8107 -for 85s -rest 20s -only cut -fleet 30000000 -small-disks -disk-mib 7500 -controls 0 -stores 3 -routers 2 \
  -longest 6s -late-window 90s -hot-retention 100s -cold-bucket 20s -cold-retention 1h
```

Two early profiles suggested that resent batches were being looked up point by point. The look-ups were real, but the resends were not their cause.

## A backlog was looked up point by point

Killing everything shows the fault as well as a power cut does, in half the time and with no loop disks:

```sh
faultrun run -seed 8107 -for 55s -rest 45s -only "kill everything" -fleet 30000000 -controls 0 -stores 3 -routers 2 \
  -longest 6s -late-window 90s -hot-retention 100s -cold-bucket 20s -cold-retention 1h
```

A temporary counter sorted each replica's look-ups by their reason. Hardly any found a point, so they were not repeats. There were two reasons:

- **After a restart** the table vouches for no time below the newest in its runs. The log's first 2.3 M points were older, and took 18 s at 8 µs each.
  Warming had not begun, since it waits for look-ups of an eighth of the meters. A group that was behind when it died has far more such points.
- **After a table is replaced**, a meter that it forgot is suspected of every earlier time. Meters move by the clock, while their backlog is still to come.
  One replica applied 100 to 250 thousand points a second from then on. This needs no restart, and it feeds itself: the slower the group, the older its points.

The run's random merges and moves had also put nearly the whole fleet on one group. So the rate of one task's look-ups was the rate of the cluster.

| Option | Verdict |
|---|---|
| Warm the table at once | Not built. It leaves the second reason, and fills the table [in the wrong order](meter-table.md#after-a-restart) |
| Let a batch's look-ups share pages | Not built. Neighbouring ids already do, and scattered ones cannot |
| Give every run a filter of its points on disk | Not built. Every flush would pay for a rare event |
| Make that filter in memory, once a run has been searched in vain for as long as a scan takes | Chosen (`b6cb320`). It works whatever the table's reason was |

That **sieve** takes 2 to 8 bytes a point, and is dropped when the searches stop. It depends only on its run, so it changes no outcome.
The directed test offers 200,000 old points. They take 2,460 reads, against 23,882 without sieves after a restart and 397,254 after a move.
Its first version passed without the fix, because its ids came in order and shared pages.

A point can overlap a dozen runs of late points. With 14 sieves it cost 1.4 to 1.5 µs. Sparser sieves for small runs, and loading 256 points' words together,
made that 1.1 to 1.2 (`21bfc00`). A follower that is behind also keeps its table now, since one replaced it twice and fell a minute behind. That was not timed alone.

These are the windows after the kill, in thousands of points a second, on 12 CPUs with files in memory. Another benchmark shared the machine from the second run on.
The layout differs from run to run, and so does the backlog at the kill.

| Version | Longest wait before the kill | Ten-second windows after it | End |
|---|--:|---|---|
| Before | 2.0 s | 0, 0, 381, 997, 1,440, 1,638, 4,380, 3,679 | Still behind. The audit did not finish |
| `b6cb320` | 0.4 s | 118, 1,295, 2,404, 2,689, 3,893, 2,519 | Caught up. The audit was clean |
| Before | 19 s | 0, 0, 1, 0, 0, 1 | The generator gave up |
| `21bfc00` | 12 s | 0, 188, 432, 1,051, 1,098, 2,215, 3,189, 2,846, 1,404, 1,892 | Still behind |
| `21bfc00` | 21 s | 0, 247, 321, 672 | The generator gave up |

A fleet that is spread over all groups, with the default settings, never had the fault. Under `wattshed bench --meters 30000000 --scattered --heat-for 0s`, every server was killed for 5 s.
The longest wait was 20.8, 25.3 and 24.7 s before the change, and 24.9, 18.5 and 19.0 s after it. All six runs were above 3 M points a second, working off the backlog, within 35 s of the restart.

**One group that carries the whole fleet still recovers slowly.** On that busy machine it took 1.1 to 1.5 M new meters a second with no fault at all, and after a restart every
meter is new. With 13 to 23 sieves it applied 400 to 800 thousand points a second. A leader still forgets moved meters whose backlog is to come, and handing the lead back
makes a second replica fill its table. The first command above, run once with `b6cb320` and the follower's change, was 40 s behind before the power was cut, and its generator gave up. Its audit was clean.

## On separate machines again

Seven one-core machines held five stores in three zones, three of them in control, with five routers on three machines and the cold store on one of those.
`faultrun load` ran on an eighth, whose links had no faults. A power loss dropped all that was not synced. Each run was made once, and the faults followed a fixed list.

| | Seed 9101 | Seed 9102 | Seed 9103 |
|---|---|---|---|
| Commit | `c3a0c42` | `c3a0c42` | `010ad7f` |
| Seconds | 450 | 540 | 140 |
| Load | `-feeders 20` | `-feeders 30 -restful`, and `wattshed bench` with 200,000 meters | `-feeders 20` |
| Late window, hot and cold retention | 8 s, 12 s, 100 s | 60 s, 60 s, 1 h | 8 s, 12 s, 100 s |
| Power lost on one machine, three, all | 3, 1, 4 | 3, 1, 2 | 1, 1, 1 |
| Partitions both ways, one way | 3, 2 | 1, 2 | 1, 1 |
| Pauses, kills, planned stops | 3, 2, 1 | 2, 2, 0 | 1, 1, 0 |
| Emptied disks, slow disks, lossy links | 1, 1, 1 | 1, 1, 2 | 1, 1, 1 |
| Schemes | 212 | 284 | 71 |
| Lines acknowledged | 689,535 | 260,980 | 231,539 |
| Answers complete, failed | 20,803, 967 | 17,172, 1,637 | 7,558, 301 |
| Replicas audited | 4,169 | 1,185 | 1,507 |
| Cold rows checked | 169,497 | 110,765 | 77,942 |
| Broken | None | None | None |

One pause in the first run stopped two routers for 30 s. The load could not know that, and counted 765 answers later than 4 s. Checked again with `-paused` and the times that
were noted at the pause, no late answer was left. That record took one core over five minutes to check, so the reads are now shared out over the cores.

In the second run the benchmark wrote 7.2 M points, and its audit of a tenth was clean. Its longest wait was 23 s, after the power loss on three machines.

**Its queries fell minutes behind.** 2,023 failed, and the longest ended 239 s after it was due, against a median of about 20 ms. The first failure was a
store's limit on reads of cold data. The random moves had by then spread the fleet's history over some 20 groups, whose cold store shared one core with two routers. My guess is that
the queries came faster than that could serve. With no load afterwards, a read of one meter took 47 ms.

That is still a guess, but the failures needed no slow cold store. A store refused the 129th cold page at once, and the router then failed the whole query. The benchmark keeps up to 256 queries open, and a fault lets them pile up and
go together. In a healthy simulated cluster, 322 of 450 queries that began at once failed that way. The router now asks a busy store again, and all 450 are answered in 83 ms (`ffea46c`). I did not make them wait at the store, where
they would take the places of hot reads. While the cold store hangs the refusal is still final, since waiting queries would fill the router's memory.

## Deputies and planned stops, at ba47c3f

Deputies, quick succession, packed ids and a stopping router's notice had come since. No fault sent SIGTERM or aimed at a deputy, so `c00175b` adds both kinds, from seed 10104 on.
Two or three runs shared 8 CPUs, with their files in memory. F stands for `-fleet 6000000 -longest 6s -late-window 90s -hot-retention 100s -cold-bucket 20s -cold-retention 1h`.

| Seed | Flags of `faultrun run` | Rounds | Lines acknowledged | Broken |
|---|---|--:|--:|---|
| 10101 | `-for 4m -longest 6s` | 64 | 202,833 | None |
| 10102 | `-for 4m -small-disks -longest 8s` | 60 | 200,390 | None |
| 10103 | `-for 4m -restful -longest 6s` | 51 | 202,714 | None |
| 10104 | `-for 5m -stores 20 -longest 6s -feeders 20` | 79 | 504,147 | None |
| 10105 | F `-for 4m -rest 6s` | 24 | 39,481, and the fleet's 120 M | None |
| 10106 | `-for 5m -stores 34 -routers 2 -small-disks -disk-mib 128 -longest 15s` | 51 | 238,541 | **2 writes answered after 4.04 and 4.23 s** |
| 10107 | `-for 4m -controls 0 -stores 3 -routers 2 -restful -small-disks -longest 4s -feeders 30` | 48 | 606,778 | None |
| 10108 | `-for 50s -stores 34 -routers 2 -only "cut both" -rest 12s -longest 8s` | 3 | 41,774 | None |
| | With the tool of `f572570` from here on | | | |
| 10108 | As above | 3 | 42,000 | None |
| 10106 | As above | 51 | 241,676 | None |
| 10109 | `-for 4m -controls 0 -stores 4 -routers 2 -longest 30s -hot-retention 10s -cold-retention 20s` | 21 | 146,943 | None |
| 10110 | F `-for 3m -only cut -rest 12s -small-disks -disk-mib 2500 -controls 0 -stores 4 -routers 2` | 11 | 28,721, and the fleet's 96 M | None |
| 10111 | `-for 3m -stores 20 -only deputies -longest 15s` | 28 | 148,497 | None |
| 10112 | `-for 3m -only "ask to stop" -controls 0 -stores 4 -longest 3s -feeders 30` | 22 | 414,992 | None |

**The late answers point to the tool.** Both fell in a network cut, as did the other answers that came well after the router's deadline of 3.5 s. At a cut the proxies searched `/proc` once for each new connection.
Seed 10108 measured that: with 39 nodes, the tool took 6.4 and 7.0 of the 8 CPUs in the two seconds after the first cut. One search now serves all connections, and the same cuts took at most 0.8.
The failed run's own CPU use was not recorded, and the second run of its seed had a lighter neighbour. The limit of 4 s is unchanged.

In seed 10111 control called only the two deputies down. The two routers that were not deputies failed no read, and gave no write a 503.

**A rolling restart refused nothing.** A program written for the purpose sent 200,000 points a second to five stores and three routers with default settings, and tried each request once. Half went through the Go client.
The others left a router after two failed checks of `/ready`, and half of those first asked `/v1/admit`. Every node got SIGTERM in turn, at the pace of `deploy/rolling-restart.sh`.
Afterwards every meter's count and sum were exact, and so was each point of a tenth of the meters.

| Control members | Requests | Failed | Points | Longest wait |
|---|--:|--:|--:|--:|
| Separate | 9,083 | 0 | 22.7 M | 120 ms |
| On three of the stores | 8,841 | 0 | 22.1 M | 60 ms |

**On separate machines**, once, at `ba47c3f`: five one-core stores in three zones, three of them in control and three routers, with `faultrun load -seed 11101 -feeders 15 -for 320s` and the cold store on a sixth.
Power was lost three times on one machine and twice on all. There were five partitions, two of them one way, two kills, an emptied disk, a pause and a lossy link. No promise was broken in 386,466 acknowledged lines, 10,841 complete
answers, 166 schemes and 2,202 audits of replicas.

## Can it fail?

The test plants 30 faults in a good record, and the checker must name the right promise for each. To see whether the local power cut has teeth,
a build whose file sync does nothing went through it. That run failed, though not as I had guessed, with lost points. Nodes found that peers had
seen their disks further along, would not trust them, and the cluster stayed down.

## A false alarm

On a machine with a load of 100, one run blamed a router for 21 writes that went unanswered for 4.2 to 4.9 s. All ended at one moment, in the fault that
kills everything. That fault froze every process and then killed and reaped them in turn, routers last. By the log's times it took over 1.3 s, during which
the router was frozen with requests in hand, and not recorded as paused. The processes are now killed side by side. The 4 s limit is unchanged.

## What it does not show

Without `-fleet` the load is small, a few thousand points a second at most, and does not test overload, relays among routers, or large files. Only one node's disk is
harmed at a time. While faults last, any read or write may fail without counting against the system: availability is required only afterwards.
