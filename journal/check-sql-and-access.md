# Checking SQL, limited tokens, energy and the cheaper write path

A model that wrote none of the product's code checked each piece as it landed after `75e809d0`, and judged the tests that others changed.
The machine's load was between 60 and 380, so it measured no speed. The oracles were scripts of a day, written from the manual, and are not kept.

## What is promised, and what was tried

| Promise | Tried | Result |
|---|---|---|
| A total's unmarked energy is what its register truly counted, and a clean meter has no mark | Four days of 39 meters, written live under stepped clocks, so that they lay in blocks and went cold. Two thirds had false spells of up to 11 hours. Hourly rows were held against the true counts, narrow ranges against wide ones, and feeders against their meters. That was repeated after a correction, a backup, a kill and a shorter retention | Held in three runs, up to `a2a087b4`. Two began on `4c6f07b7` |
| SQL is exact or an error | About 210 shapes of statement against a plain PostgreSQL with the same points, over hot and cold time, and in two zones. Four ran again and again beside a backup, paused stores and going cold. `energy` was compared with `/v1/energy` | **Broke** twice, and refused one query needlessly. Their author fixed all three. The last fix was not tried again here |
| The limits of `wattshed sql` hold | Each flag, with the `SET` that might lift it, and a cursor. Tokens that may not read | Held |
| A limited token sees and changes only its own | 45 calls each with a label, a prefix and the scope `edit`, searched for others' ids and labels. Sums, PromQL and those statements of SQL against the model. Writes, imports, labels and exchanges outside the prefix | Nothing of others was shown or changed. SQL once showed too little, as below |
| Answers in columns are the same | Only through SQL, which reads nothing else | Held |
| A repeat stores nothing more, and the first value stands | Each line's outcome against a map, for 150,000 meters: resent, rival, in-between and late points, beside kills, pauses and moves. Then every point was read | Held in two runs of 11 million points on `a2a087b4`. One began on `4c6f07b7` |
| Files are read rightly or refused with the cause | Three public files, and five kinds of Parquet from DuckDB, value by value. 292 variants of five small files, as spreadsheets and people save them | Held. One variant was misread, as its `--decimal` demanded. A `_rate` of `7.5E+01` is refused |

The simulator has no HTTP, where JSON is turned into lines. The fault run has JSON and `consume`, and its test requires both.

## Seeds and fault runs

About 1,300 new seeds of every kind ran on 14 commits from `75e809d0` to `1b907aa2`, but only 50 from `8bbaaf86` on. Seven failed, each through the trial's own fault.
Two more met the watchdog of ten minutes at the lowest priority. Alone, 128000150 of `e9ba2a1e` passed. 10128100147 of `8bbaaf86` was still advancing, at 141 simulated seconds, when it was stopped.

| Failure | Cause |
|---|---|
| Seed 14003400035 of `75e809d0`: `recover --accept-loss` is refused | Control's disks had gone back, and the cold store had one more order. The trial's operator now takes it, but only if control has found its state old |
| Seeds 13003200037 of `71394b04` and 15003300063 of `3cc37a27`: energy is marked | Rows beside time that cannot be read are now marked. A client could not tell that from a break, so the answer now warns, and only then does the checker allow a mark |
| Seed 15003200042 of `71394b04`: a read lacks a replace | Every disk had gone back, and the answer said `unverified`, which the editors' checker ignored. I first took it for a wrong answer |
| Seed 10003100120 of `a2a087b4`, and two like it: a limited reader is refused | No import of labels had succeeded. The trial's last read also had an empty limit, and so checked nothing. It now has the last import's |
| An upgrade's fault run: no alert pages for a second | A cure had restarted every node within 2 s, which the checker took for one outage. A router's restart now ends an outage |
| A flood's fault run: a file vanished | The run copied a paused node's folder 50 ms after the signal, while a thread was still in a rename. It now waits for the stop |
| `TestEveryAnswerMatchesTheDescription` got a 409 | It sent one round of a backup, which waits only 200 ms, and then a delete. With that wait at 1 µs it failed as reported. It now finishes the backup, and passes even so |
| `sum(load * 'infinity')` was infinite, where PostgreSQL gives NaN | The factor was applied to merged sums |
| For a token limited by label, SQL's `max(time)` and `DISTINCT ON` lacked the meters that had since left it | A new shortcut asked for last rows, which such a token gets only of the meters that are its own at the range's end. Fixed by `8f29138b` |

| Fault runs | Commit | Result |
|---|---|---|
| `-lasting`, `-ruinous`, `-small-disks`, one of only power cuts and full disks, and an upgrade with edits and backups | `75e809d0` | Every promise held. The upgrade's record was checked again by the mended checker |
| Edits and backups beside resting replicas | `bff2c1f2` | One answer took 4.07 s |
| Five floods, one with relays. Four had cores of their own | `75e809d0` to `1b907aa2` | **Each broke the limit of 4 s.** On their own cores, about 17 to 124 answers were late. The worst that was seen took 5.6 s, on `71394b04` |
| The first row again | `8bbaaf86` | **Each broke limits on time,** with up to 9,811 late answers. Three missed alerts, two had writes that got no answer from a router, and `-lasting` did not serve through slow syncs and a dead store |

No run lost, doubled or changed a point. The last row shared a few cores at a load of 260 to 380, which probably explains it. **That is not shown:** its repeat on quiet cores was stopped to leave the machine to other tests, and the unanswered writes were not traced.
So the final code has had no clean fault run, and none ran after `1b907aa2`.

## The scripts of old bugs

On `75e809d0`, 356 of 385 held. None of the others showed a new fault.

| Scripts | Why they did not hold |
|---|---|
| 1 | The known 410 of the feed |
| 7 | They need an `--ignore`, a declared exchange or the new manifest for Kubernetes, as their successors in this repository have |
| 18 | The product now refuses their first step, or a file that they use is withdrawn or has another layout. For five of them that was inferred from the step that failed |
| 1 | It needs Spark, which has never read an export |
| 1 | Its 10,000 deletes took over the 15 minutes allowed, at 84 ms each |
| 1 | An import named control when the cold store was away, and still did on `8bbaaf86`. `1eb9685d` should mend that, and was not tried |

## Checks that had been eased

| Check | Verdict | Reason |
|---|---|---|
| A modest write, from 51 to 131 ms | Restored | It takes 50 |
| A live write beside backlogs, from 250 to 350 ms | Restored for live writes | Only a retry of points that are 30 s old takes 332. It waits for one round of the backlog, and keeps the limit of 350 |
| Unused time settles, from 5 to 25 s | Mostly restored | It is required at 7 s and at 25. An average over 5 s that begins at 0 cannot be there at 5 |
| `debfeb0e`, the reread of a shared bucket | Restored | It again needs a late row in that bucket |
| A flood is shed, from 75 to 60% | Stays **weaker** | 66% is. By its author's account the rest is parsed while one group is not yet taken for dead, and must be. What is sent is bounded |
| A bulk refusal, from 1 to 2 s | Confirmed | It is the 2 s of standstill that the manual states, to the millisecond |
| A lead's return, from 3 to 6 s | Confirmed | 3 still fails. An heir must now have had time to spare for some seconds |

## Tests that others changed

A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| `5b8c8cdf` | As strict | The declared span must be the backup's, and every point is still owed. Nothing bounds how much a backup may call unverified |
| `4094d4d5` | Stricter | A blank now counts as a deletion where none may happen, and the ready router must store a point |
| `77465d83`, the clock | Sound | With no store heard, it changes nothing. Run: its test fails without it |
| `21b1728d`: a small query waits for a full store until its timeout, and not for 2 s | **Hid a fault**, which `c6354fdf` fixed | The waiting queries filled the router's memory, so a slow group held up the others. A test now has thousands of them |
| `88d84cf6`, a fence across a move of the bucket | Stricter | It has two more cases |
| `71394b04`, a backup that an older router began | Stricter | It is now spoilt |
| `fc60353f`, the true counts of energy | Stricter | Its false spells last up to a day, and may be high |
| `842009ff` and `3c2371eb`, restarts | As strict | They gain a case |
| `d16bb2cd` dropped two tests that leaderships do not go round | Restored | Run: both pass. One now waits for the group to give way, and not for control |
| `6421e277`, SQL beside faults | As strict | It asked for a first bucket that was still being written. No limit or comparison changed |
| The rest, up to `e70c42de` | As strict | They follow new arguments, or fit planted bugs to the code |
