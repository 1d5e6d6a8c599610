# Checking the new door, scheduler, relays, front and plan

A model that wrote none of the product's code checked each piece as it landed after `5dc1f295`, and judged the tests that others changed.
The machine's load was between 50 and 150, so it measured no speed. Runs on "quiet cores" had those to themselves.

## What the checks lacked

The simulator has no HTTP, so it draws neither JSON nor `consume`, and nor did the fault run. No record had been taken under overload, across two releases, or of a backup that was made among faults. The fault run now has all five.

A flood has too many points to record, so it keeps a tally for each block of meters and bucket. That alone was nearly blind: one uncertain line turns an exact count into a range, and only 22 counts of 1,001 had one right answer.
So one meter in 1,021 is also recorded line by line, and goes through the ordinary checker.

## What is promised, and what was tried

The brief's promises are unchanged. These are the ones that the new code could break, and those that the manual adds.

| Promise | Tried | Result |
|---|---|---|
| Under overload nothing acknowledged is lost, and no line that was refused as `overloaded` is stored | Eight fault runs with a flood, of 11 to 44 million stored points each. They had edits, moves and going cold, and some had backups or 16 routers with relays | Held |
| Each line has its outcome within 4 s | The same | **Broke** in two runs of the old door and two of the new. One cause is fixed, and the README lists the rest |
| A rolling upgrade from `4c6f07b7` keeps every promise | Four fault runs with edits, and backups or resting replicas | Held. They ask for no energy, since that release lacks the editors' kinds |
| A whole backup has all that was acknowledged before it began | Each backup of those runs was restored and read | Held |
| A repeat stores nothing more, a later line may add fields, and the first value stands | Each outcome against a map: resent, shuffled, rival and in-between points and backlogs, beside kills, pauses and moves. One run had 200 MiB for each node | Held for 11 million lines, in three runs |
| Reads give the same answers through the plan | Random questions to every endpoint and PromQL, hot and cold, against `5dc1f295`. One run had 70 schemes within its 50 s of points, and one had half the stores on `4c6f07b7` | The same, in 8,800 questions or so. Against `4c6f07b7`, 12 windows over cold time are now widened, as the manual says |
| A PromQL series has the labels of each sample's time | An oracle written from that rule alone | Held for 1,800 answers. Those with a warning were not judged |
| `format=columns` gives the same rows | 60 ranges, with labels, across those schemes | Held |
| A router keeps to its limit of memory | Seven shapes of 30 MB bodies, 12 at once, with 256 MiB | It took 393 to 1,530 MiB before, and 204 to 230 now. A scenario keeps that |
| The write front keeps every promise | Four fault runs of 12 stores with `--min-front 1`, and the seeds below | **Not shown on real processes.** The front never narrowed there, which was not traced, so that option of the fault run is gone again |
| No data race in the code that now takes no lock | The program built with the race detector, under a flood and faults | None. That build missed every limit on time, and broke no promise on data |
| Orders are in doubt only after a disaster | Seeds with edits, aimed at pauses | **Broke.** Fixed by `b16e5fb1` |

About 1,160 new seeds of every kind of trial ran on eight commits from `60faec37` to `1a6b8bc5`, and 60 aimed ones on `5dc1f295`. Two failed, and are below. 137 ran on the last of those commits. A fault run with edits and backups passed on `b58e45aa`.

The map, the comparison and the oracle were scripts of a day, and are not kept. The simulator and the packages' own tests have the same checks on less data.

## What broke

| Finding | Cause |
|---|---|
| A pause of control's leader left `orders_in_doubt` for good, in seed 10000007027 of `5dc1f295` with `-faults 'old copy of the bucket;pause'` | [The deposed leader filled a later slot](record-of-orders.md). No unaimed seed had shown it |
| Answers of 4.02 to 4.08 s, which earlier checks had put down to a starved machine | A request was held for 3.5 s, and only then waited 0.4 s for control to confirm a `too_old`. That left 0.1 s for all else. The same run of a flood on two cores had 36 before `3210d771`, and 3 after it, of up to 4.04 s. On `236d5a6e` it had 10, of up to 4.51 s. Those came within 0.4 s of each other from both routers, so the load itself may have stood still. That was not traced |
| Seed 750940024 of `bacfc164` could not read its restored cluster | The trial was behind the manual. A backup's unverified time is now a declared loss. The trial requires exactly that span, and still every point |
| Rows before `retained_from` in a restored cluster | The new checker was wrong: a restore lengthens so short a retention |

`faultrun -lasting` ran twice on quiet cores, and each time kept every promise, over six of its seven faults in all. In the first, `strace` once exited with 1 beside a crash of its process. That did not come again, and the run now reports what it says.
A run of 100 stores on seven cores answered 11 writes late, and broke nothing else. One with small disks was void, since a power cut left a loop mount unusable.

## The scripts of old bugs

On `5dc1f295`, 164 of the 178 scripts for the bugs of `c330190e` held, those for public data sets among them. One broke, which is the known 410 of the feed. Three more held once they had quiet cores or `socat`.
The other ten no longer set up, since the product now refuses their first step:

| Scripts | Why |
|---|---|
| 2 | Telegraf's files for Kafka and HTTP are withdrawn |
| 4 | `recover` asks for `--take` or `--drop` |
| 2 | An edit or a longer retention waits for the cold store |
| 1 | A late upload is refused |
| 1 | A new token is not given. It seems to lack a ticket, but that was not traced |

On `f9ec2ffd`, 57 of 61 scripts of memory, queries, disks and replicas held. The others were that 410, the late upload, a race that did not set up, and a sum by `label_replace` of 200,000 meters, which holds since `65c25a3c`.

## Tests that others changed

A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| `f7530f15` asks again for energy that lacks its outskirts | As strict in the end | The answer must be marked, and a later one exact. The rows of the marked one are not judged |
| `debfeb0e`, the waits for proof | As strict | The cold store is now a witness, so the wait needs it gone. The same outcome is required |
| `debfeb0e`, a reread of a shared bucket | Right, but **weaker** than it need be | It allows a reread of any bucket that a move divided, though only a late row causes one. The consumer's table must still end exact |
| `cb12fd5c` | Stricter | It only adds a check |
| `5dc1f295` moved a refused delete to another meter | **Hid a fault**, which it also listed | `e433807c` fixed that, and restored the script. The new script has 4 tries where it had 12, beside a simulated test |
| `838ca54e`, the tests of Telegraf | As strict on what is still supplied | Kills, backlogs and the long outage now run on `consume`, and the first two on MQTT too. No test has Telegraf through an outage longer than the late window |
| `4c44b4c3`, a bucket that is put back | Restored | A refused delete excuses nothing, in any read. Nor does one from before the replace that stored the row. Run: 60 seeds that were aimed at it |
| The daemon's `memory_test.go` skips JSON | The gap is closed | By the scenario above |
| `a3bb226e` overwrote the test of a backlog beside slow chores | Restored | Run: it still passes |
| `03e91989` dropped the test that a point which a lost relay stored is never called unstored | Restored | Run: it fails if a lost relay leaves no doubt. The other tests of relays have successors |
| `196f0880` gave a laggard's test a longer warm-up | Restored for the old case | Run: it passes |
| `a3bb226e`, `40a00cd5` and `793f7759`: the scheduler, feeding and the moving of leads | Right for the new design | They tested mechanisms that are gone. The new ones have limits on shares and on the wait of a write. Copies on a full core now get 9 to 17 MB/s in the test, where they first got 25 to 45, at three times the cost for each chunk |
| `7d2c3e63`, a lead that comes back to a core that was stolen | **Weaker** on time | It was allowed 10 s, from 3. Run: 3 fails and 6 passes, so the limit is now 6 |
| `ae7b2ca0`, either zero in PromQL | Right, and narrow | Only a range query that picks among an operator's results. That Prometheus then goes by the order of a map is its author's finding |
| `0da37090`, unused time | **Weaker** on time | The average may take 25 s to settle, from 5 |
| `db01c46a`, a sweep's late request | Stricter | It holds back a blank too, and requires that the object was still there |
| `3210d771`, the door | **Weaker** in two limits | A live write beside a wrong credit may take 350 ms, from 250. Six tenths of a flood must be shed, from three quarters, but what is sent is now bounded too. The queue's tests moved into the router |
| `bacfc164`, bulk reads | **Weaker** on time | A refusal may take 2 s, from 1, since such a read now waits its turn |
| `35701b5a`, small calls | Right for the new rule | A store refuses them by their number, and no longer by their wait |
| `e0bcb1fb`, a resend's searches | As strict | The eased bound is only the set-up's. The limit on the second sending is unchanged |
| `de9f01a4`, the gaps of an outage | Right for the new design | They may take 11 bytes a meter in place of a twentieth of the table, and the backlog must now read no file |
| `f136a2d0`, two scripts of late uploads | As strict | Blanks may stay, and no byte may |
| `295f7c74` and `48bd71ec`, witnesses in a zone's outage | Right for the new pace | A list that loses its quorum must still change at once |
| `1d0ecd4c`, `588b7328`, `41454905` and `291a7b0e` | Stricter | Each was an expected failure |
| `e01ba4ba` and `edb78cda` | As strict | Calls were renamed. Only the lines with a check were read |
| CSV columns, which [the last check](check-format-5.md) left, like the rest below | Stricter on data; **weaker** on ease | A column that varies now stops the import until it is named, so the tests of guessing are gone |
| The console; the daemon's `orders_test.go`; `versions_test.go` | As strict | They follow `_interval`, tickets and the record of orders |
| PromQL's steps | Right for the new rule | A window that is no longer than its step is widened with a warning, so the refusals use longer ones |
| The oracle of `querytest` | As strict, by its comparison alone | It fixes each row, mark, break and warning. Its rules were not read |

## Checks that had been eased

These are what [the list](bugs/tests-that-were-eased.md) still calls weaker, and the last check did not look at.

| Check | Verdict |
|---|---|
| Clocks that "are mended after a stop" | Confirmed. The next case gives the same readings from slow clocks, and the old outcome would refuse its live points for good |
| Many short stops; "time only lags" | Confirmed. After a power cut, nothing tells a long stop from a step of the clocks. Where the machines ran on, the old outcomes are required |
| The end of a restore's loss | Confirmed by its journal entry alone. An import can add to any hot time, so the bucket shows no safe end |
| The replace of an older summary | Likewise. Other readings give the same summary, so accepting it would be a guess |
