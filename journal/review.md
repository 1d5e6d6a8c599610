# Reading the code against what it relies on

The simulator runs one task at a time, and its faults are those that someone thought of. This review read the replication, storage and write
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
- Nothing slows a leader for a follower that applies more slowly. That follower's log grows, and if it is elected it must catch up first.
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
