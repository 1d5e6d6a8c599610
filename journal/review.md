# Reading the code against what it relies on

The simulator runs one task at a time, and its faults are those that we thought of. This review read the replication, storage and write
code for what that leaves out: races, leaks, unbounded queues, a library's real contract, and an operator's mistakes. The read path was read only in part.

## Faults found

| Fault | Evidence before the fix | Fix |
|---|---|---|
| A store started under another `--name` deleted the files of its running replicas. Replicas followed the disk's identity, and folders the name | With three stores renamed for 10 s and then named back, the group could not be read within 60 s | The folder records its node's name, and another name is refused (97478b6) |
| Disks that filled together could never drain, since dropping data takes a log entry and a checkpoint. Neither mending tiering nor shortening the retention, which the manual advised, could help | With 8 MiB disks and the cold store away, nothing had gone cold 60 s after it returned | Control marks a node that is down to its reserve, and a group takes points only while a majority has room (27c4b4d) |
| A leader bounded its queue in bytes, which in columns can be many seconds of work. A router repeats a call after about 1.2 s, so a slow leader got each batch three times | Offered twice what it could apply, a leader answered after 30 s by the end of a minute | It refuses while a committed entry has waited 1 s. The same test now has no wait over 3 s (3ce59dc) |
| Memtables grew without bound behind a slow checkpoint, until Apply failed at 4 GiB | Read in the code | Applying pauses, and the leader's queue then refuses (30b091f) |
| A change of settings wrote all of them back. One that crossed another could shorten a retention without `allow_loss` | Read in the code | The request names the settings that it saw (08aafa8) |
| `net/http` reports a cut connection as `io.ErrUnexpectedEOF`, which the cold tier took for a short object, and so for damage | A server that sent 3 of 7 bytes | Only `Content-Length` or a 416 shows that an object is short (027dc67) |
| Prometheus's `lookback_delta` was ignored without a word | Its `web/api/v1/api.go` | It is honoured |
| An `fdatasync` that a signal interrupted would have ended the node. The `os` package repeats such calls, and `syscall` does not | Read in the code; never seen | It is repeated |

The simulator's full disk was a switch that a fault turned off again, so it could not show that the system never frees space by itself. It now has a capacity too.

### The reserve

The first reserve was a twentieth of the disk, and the test still failed. With no points at all the log takes a 4 KiB block for each sync, and
gives space back only a segment at a time: it held 2.9 MB against a reserve of 0.4 MB. So the reserve has a lower bound.

A leader could judge its own disk without control. But it would then have to hand over, and with all disks low the leadership would go round
for ever, so that no upload could finish. A flag in the view lets the leader stay and see its followers' room too.

## Races and leaks

With `GOFLAGS=-race` the program itself is built with the detector. It reported nothing in `test/scenarios`, `test/conformance`, `test/clients`
or the fault run's test, nor in the tests of `hot`, `wal`, `rpc` and `query`. It cannot see mapped memory, so the large tables' lifetimes were checked by reading.

A cluster under the detector took 1.7 M points through 13 cutovers, with retentions of seconds, and its audit was clean. One store:

| | Before | At most | Two minutes after |
|---|---|---|---|
| Goroutines | 63 | 87 | 57 |
| Open files | 24 | 295 | 24 |
| Hot tier's memory | 48 KiB | 27 MiB | 48 KiB |

The scenario with a million waiting points fails under the detector, on a machine at load 40 to 200, both before and after the fixes. It first looked like a
follower's lost read index. The backlog showed otherwise: two followers were 230 entries behind, and applied about one a second. That led to
the third fault above. The scenario passes on two cores without the detector.

## Wrong guesses

| Guess | Why it is safe |
|---|---|
| A proposal's pooled buffer is reused while the log holds it | The library's `appendEntry` clones each entry |
| A new leader sends entries without their data, since the host has not yet seen that it leads | Its first append holds only its own empty entry |
| A follower panics when it forwards a request for the leadership | In that term it knows no other leader, and drops it |
| A snapshot reads a freed parent table after its engine closes | Only adding a meter looks at the parent |
| Folded partitions overlap real ones, so points come twice | A query asks each group once |
| A block copied from the leader can differ from the follower's own | Only closed, whole spans that are not dropped are built |

## Left as it is

- A peer that sends a well-formed but false Raft message can make the library panic. Frames are checksummed and peers are trusted, and no list of checks would be complete.
- Nothing slows a leader for a follower that applies more slowly. That follower now skips to the leader's checkpoint.
- If every member is draining or has a stalled disk, they pass the leadership round. Stopping a whole cluster takes about a second longer for it.
- One store that fills while its peers have room uses up its reserve, and needs a larger or an empty disk.
- If most control clocks jump ahead, cluster time stays there. A jump cannot be told from a long outage.

## Tests that were changed

| Commit | Verdict |
|---|---|
| 4b8077d | The same assertions, and a stricter match of errors. But upkeep that never went idle would have hung the test, so the wait has a bound again |
| 7bdbc37 | Only a fixture changed |
| a633520 | The old format's edge values gave way to the new one's, and every refusal is still tested |
| 2bbacfc | The same freeze and kills, with the checker and its limits untouched |

## A second reading, after the work on speed

Resting replicas, copied runs, reads that start before their confirmation, direct socket writes, the cell memtable, shared pledges and
merges by segment all came within an hour. This review read them afresh, and asked whether the fault tests still reach the code that runs in production.

### What the tests reached

A replica rests only after 10 s in which nobody read it, and both the trials and the fault run audit replicas several times a second. Large sizes
hid more: routers share pledges from 64 stores on, and a cold merge takes a second segment after 2²⁶ summaries. No trial had either.

| Simulation | 200 ordinary seeds | 60 restful seeds |
|---|---|---|
| Passing faults whose host had a resting replica | 657 of about 5,600 | 207 of about 800 |
| Wiped disks that had one | 4 of 23 | 7 of 9 |
| Copies caught half done on purpose | | 23 |
| Elections won by a replica that was resting | not counted | 136 |

Fewer audits in the existing trials would have weakened them, so restful trials have seeds of their own. Thresholds are lowered through the
compiler's overlay, as bugs are planted, so the product needs no option for it. With a panic planted as a probe, 12 of 12 such seeds reached shared pledges, and 6 a merge's second segment.

Two bugs planted in resting are caught by the first restful seed. A third, taking a copy that the replica's log has not reached, took 184 seeds and was left out of CI for its time.

### Faults found

Each has a test that failed before the fix.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| A replica roused in mid-copy let its machine seal blocks at once. A build and a copy of one block use the same temporary name, so the copy could rename the build's unfinished file and trust it. Checksums would have caught that later | Read in the code. The test shows the overlap, not the damage | The machine leaves its files alone until it is opened again (9533069) |
| A spare whose machine could not open called itself caught up, so `settled` and `/ready` were wrong, and its log grew | It still did after a minute | A failed opening counts against it (9533069) |
| A resting replica copied at most every 5 s. At the shortest promised ages, cold data must be off the hot disks by 13 s | A block held a point 13.03 s old. With a single point, as the older test has, copies happened to come in time | Every second (9533069) |
| A file that takes over 3 minutes to copy was never had. The spare dropped the copy to make the file, then dropped that work to rest. An 8-hour block is about 22 GB for one of six groups at 2.7 M points a second | In 40 simulated minutes it was never awake for 10 | It stays awake twice as long after each overdue copy |
| After both followers had restarted in turn, one could still be replaying and the other resting while both called themselves caught up. A rolling restart would then stop the leader, and writes would wait for the replay | Shown with one simulated group whose follower replays slowly | A restarted replica that rests is caught up only once it has heard that a majority is current without it |
| Ages started from the first cluster time, which can be the lower of two clocks, and catch up only at twice the speed of time. One slow clock at the founding kept all data hot for as long as it was wrong by. This one is older than the work on speed | Restful seed 1000005144 at 23aa303: 44 hours behind | Ages start once a majority's clocks agree within 10 s (abcd782) |

One more was read in the code and has no test: a replica that was roused while it waited for its log to reach a copy was not woken by commits, and could wait 5 s.

The conformance tests drew ports without checking them. One run drew a port that another program held on all addresses, and `init` kept posting to
it for 5 minutes. They now pass over a port that they cannot bind.

### Runs

| Run | Result |
|---|---|
| `faultrun run -seed 9101 -for 2m`, at 4bd3a47 | 17 faults; every promise held |
| `-restful -seed 9102 -for 5m -longest 8s -feeders 5`, at 23aa303 | 49 faults, with 5 to 10 replicas resting at each; every promise held |
| `-restful -seed 9103 -for 4m` on three stores built with `-race`, at a8dc908 | 36 faults; every promise held, and no race was reported |
| `-restful -small-disks -seed 9104 -for 5m` on four stores, at abcd782 | 42 faults, power cuts and a full disk among them; every promise held |
| 600 restful seeds from 1000001001, at 23aa303 | None failed. They had 1,420 elections won at rest, 222 copies caught half done and 112 groups recovered from a resting survivor |
| 700 ordinary seeds from 30001 and 210 restful ones, at 9d7b569 | None failed |

### Wrong guesses

| Guess | Why it is safe |
|---|---|
| A copied run lacks the points that the leader had sealed and the follower had not | A span is not sealed while a memtable overlaps it |
| A read is confirmed by a round that began before it, or by an answer to the time when the replica followed | It needs the next round, and a leader ignores such answers |
| A direct write blocks its sender inside TLS | The socket under TLS gathers the bytes, and what the kernel does not take goes to another task |
| A pledge that was passed on is too old for a read | Reads past the horizon ask the stores themselves |
| The Raft library fills the gap when the log returns no entries during its rest | It takes a short answer as the limit of size |

### Left as it is

- All three replicas now hold the leader's bytes, so a fault in its memory before the checksum reaches them all. The promises say so.
- A leader is not told when a copy of its file fails the checksum. The followers make their own, and the scrub or the next read finds the damage.
- With no writes, a follower that lags gets 256 KiB of old log for each heartbeat if its acknowledgment comes during the leader's rest.
- A replica in mid-copy from a leader that falls silent cannot apply until that call ends, after at most 5 s. The other follower leads meanwhile.
- The codecs, the Prometheus changes and the exports were not read, and the query path only in part.

## A third reading, after the work on overload and scale

This one read every change to the product since c6d9b6e: admission, joined entries, sieves, packed ids, quick succession and deputies. It then used real
processes as a newcomer would. It found nothing that loses a point or gives a wrong answer.

### Faults found

Each has a test that failed before the fix.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| Only an answer ended a group's silence, and a silent group was not called while another's outage held half of the router's memory for queries | A healthy group whose last call had timed out an hour before failed 2 of 16 reads | A group with no call open may always be called (aa2e6c7) |
| A failed first `up` left its plan in the folder, and the next start kept it | After `--stores 2 --replicas 3`, the advised `--stores 3` had two control members. After a mistyped `--cold-url`, a plain `up` had no cold store | Settings are checked before the plan is made, and the cold store is chosen until the cluster is formed (fb25535) |
| A control leader that woke from a pause of over 3 s, and still led, took its pause for the nodes' silence | It marked nearly every node down until their next reports. `recover` judges by the same silence | Silence counts only while the leader hears some node, if only its own |

### Runs

The first two compared each line's outcome, and reads of listed meters, with a map. Their points were up to 12 minutes late and often in conflict, and their
ids had zero bytes, long shared prefixes and alphabets of 2 to 17 letters.

| Run | Result |
|---|---|
| 60 M points through three routers, with 31 kills and stops | No difference. Three reads got a 503 around restarts of all the stores |
| 41 M points of 16 fields on five stores, with kills, pauses and 37 changes of scheme | No difference |
| 25 nodes: a deputy paused, on an old disk and with a slow clock; control paused, killed and wiped | No write refused, and the count was exact |
| 24 gzipped bodies of 700,000 points at once, on three cores | Every answer came within 3.7 s, and the count was exact |
| 106 variants of two CSV files | None was misread |

### Wrong guesses

| Guess | Why it is safe |
|---|---|
| A send that finds its connection broken tells the replicas while one of them holds its lock | The connection is always dropped on another task |
| A report that a deputy held back lowers a disk's mark | A witness keeps the highest |
| A stray file is lent to a follower under its old label | The prefix is part of the label |
| A cursor that is kept for a run serves another meter's decoded rows | It decodes again outside the pieces that it holds, and after each new page |

### Left as it is

- `retire` is accepted when too few stores would remain. The node stays `retiring`, with its replicas.
- With the control leader and a deputy paused together, the status listed healthy nodes as `down` in 2 of 8 tries. A new leader calls a node so after 1.5 s without its report. No write failed.
