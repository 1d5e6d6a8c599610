# Checking format 5

A model that wrote none of the product's code used each new piece as it landed, on real processes, and judged the tests that others changed.
It had four cores of a machine whose load was between 60 and 220, so it measured no speed. [The seeds that failed on `4c6f07b7`](bugs/five-seeds-and-one-value-too-many.md) have their own entry.

## What is newly promised, and what was tried

The brief's promises are unchanged, and the trial and the fault run check them as before. The manual adds these.

| Promise | Tried | Result |
|---|---|---|
| A total's unmarked energy is exactly what its readings and exchanges show, and energy within 96 readings of a break is marked | An oracle written from the rule alone, over 60 meters of five kinds for a week. It was compared after exchanges, corrections, going cold, a kill of all nodes and a restore. Two runs began on `4c6f07b7` and rolled forward | Held in five runs, of up to 30,320 rows at each of nine stages. The last two checked `/v1/breaks` too |
| The same across cutovers | Ten registers with late readings, and 25 moves in 25 s. Hot, mixed and cold answers were compared | Held, in two runs |
| Facts and kinds may change after time has gone cold | False spells of 20 hours, a lower `_rate` and `slack`, two exchanges in one bucket, an unsound and a withdrawn one, and five changes of kind | Held |
| A backup has all that was acknowledged before it began, whatever was deleted since | A delete beside a kill of all nodes, a paused command, an old command, and an upgrade | **Broke** while one node was still old. Fixed |
| Two old disks drop no write in silence | Disputes beside eleven kinds of read, PromQL, a delete, a replace, a kill, a wiped disk, going cold and a restore | **Broke** twice. Fixed |
| `recover` forgets no order unless it is dropped, and carries out none unless it is taken | Six kinds of order, taken and dropped, after a lost majority, a rollback of all disks and an upgrade | **Broke** twice. Fixed |
| Both sides of a recovery flag their answers, and dispute what clashes | One point with two values, on sides that had no common bucket. A recovery beside an old store | Held. The second was refused |
| Three bare nodes go on without one after a power cut, and still withstand one old disk | Both, on a cluster that was rolled forward | Held. It served after 7 s, as `unverified`. With the old disk it waited |
| JSON is stored exactly or refused; a file with a column that varies is not imported | 28 odd bodies and 10 files | Held |
| Kafka; tickets; loans; late uploads; `--drill`; the console; a slow bucket as witness | Not tried. The consumer's code was read | |

## What broke

| Finding | Cause |
|---|---|
| A backup said that it was whole, and its restore had 0 of 2 readings | The lock needs format 5, and nothing took its place before that |
| A backup with 100 open disputes said that it was whole. The restored cluster served the later value with no doubt | Disputes were in no manifest |
| After a replace, a dispute still listed the old stored value. Choosing the other then undid that replace | The dispute kept the value of its own time |
| Labels that an operator took after a rollback were not in force, and reads by label were empty and complete | Control took the order, while the group kept its older table |
| The value of a dropped replace was stored once the missing stores returned | Salvage did not know that the edit had been dropped |

Each lies where two features meet, and none showed in a seed. Each script was run again after its fix. Labels that a rollback has lost are now refused until they are imported again.
With the default late window, a group still refused reads 3 and 6 minutes after orders were dropped or taken, while it told a rollback from a copy. The README lists that wait.

## The fault run

Its record now has `doubts` and `proven`, and its operator settles disputes. The checker allows `unverified` only within 15 s of a fault, and never in the last read.
It allows `disputed` only after a disaster or over a line with no answer, and a proven loss only after a disaster that harmed the stores' disks. After ordinary faults, neither a doubt nor a choice excuses a point. Six planted faults show those checks.

| Commit | Run | Result |
|---|---|---|
| `8c8c83c1` | `-edits`, 3 minutes | The checker was wrong. After a longer retention it forbade totals before `retained_from`, which the manual allows. With that mended, the record passes |
| `8c8c83c1` | `-ruinous`, 8 disasters | One write was answered in 4.03 s, of 4. Six other clusters shared the cores |
| `8a33d63d` | `-ruinous`, 8 disasters | Passed |
| `3bcb283e` | `-lasting`, seed 41 | Failed as known: lines that are too old got a 503 after a recovery of control. One write took 4.05 s |
| `b590503d` | The same | Passed, with 677 doubts that all had their cause |
| `9612897d` | `-edits` on three nodes that are stores and control, 4 minutes | Passed |
| `947a1719` | `-ruinous`, 8 disasters | Passed |
| `947a1719` | `-lasting`, 3 faults | One write was answered in 4.08 s, during a power cut. All else held |
| `2be2cf29` | `-edits`, 11 faults | Passed |

The three late answers were not traced. Each was a 503 that came under 0.1 s late, on a starved machine. The runs of `-lasting` drew four of its seven faults.

About 1,600 new seeds of every kind of trial ran on commits from `7c8dc82b` to `2be2cf29`, 300 of them with one old disk. Four failed, since the trial expected exchanges to expire. Like labels, they never do.

## Tests that others changed

A verdict is by reading.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| Cut CSV, in the API's tests and the script of two proxies | Stricter | A late failure must now be a 503. The script asserts that its cut happened |
| The two scripts of PromQL over old buckets | Right for the new demand | They accept a warning where they required the exact answer, which no summary holds. They forbid it without the trigger |
| The editors check a counter in place of a register | Stricter on amounts, and narrower | Every amount is exact, and any mark fails. Registers with breaks under random faults are now left to `bills_test.go` |
| `fleet_test.go` | Stricter on marks; **weaker** on estimates | It allowed up to 169 wrong answers in 1,000 with no mark, and now none. An estimate may be further off, which is the rule's price |
| `energy_hours_test.go`, `energy_silent_test.go` | As strict on what they cover | The same oracle and tolerance. Troubles are rarer, and the test of a silent register that ends on a false 0 is gone with that rule |
| `tails_test.go`, `marks_test.go`, `false_losses_test.go`, `precedence_test.go`, `ruin_test.go` | Stricter | Each expected failure now has one required outcome. A blind cluster had an excuse, and must now have a doubt |
| The script of two old disks beside a third that is up | Right, but tries less | It is a race, and has 4 tries where it had 12 |
| `backup_cut_test.go` lost the test of a delete during a backup | Right | That delete is now refused, and `backup_lock_test.go` has three tests of it |
| The ledger of orders, `lost_history_test.go`, `lost_orders_test.go`, `witness_test.go` | Stricter with a bucket | Each order must hold at once. The ledger had no labels and no replace, which is where both of the findings above lay |
| `TestALongerHotRetentionCallsOffAHandover` | As strict | The order needs the bucket, and the groups' uploads are still held up |
| The trial drops a drill's orders | As strict | It fails on any lacked order but a retention, or an entry that the bucket has lost |
| Operators give `Stopped`, and wait 12 s more | As strict on data; **weaker** on time | The roll call takes that long. The ruinous trial also requires its refusal |
| `outgrown_test.go` | Right for the new rule | A lone member now waits for its flag. If that is put back with the disk, the bucket no longer tells |
| `deposits_test.go` | **Weaker** on moves; stricter on live points | A range no longer leaves a dead group while the bucket is away. [Promises](../docs/promises.md#layout-and-healing) states that trade |
| `waits_test.go`, `cold_witness_test.go` | Stricter | Three bare nodes may no longer wait for an operator |
| `clocks_test.go` of the router, `slow_clocks_test.go` | Stricter on refusals; **weaker** on progress | After a power cut, one fast meter gets a 503 until `accept-clocks`, where an hour was enough. That holds up a collector which resends whole batches |
| `cut_buckets_test.go`, `corrections_test.go` | Stricter | Two expected failures must pass, and an unproved repeat is refused |
| The daemon's `memory_test.go` | **A gap** | It skips `/v1/write/json`, as it skips line protocol. No test here bounds the memory of that conversion |
| `exchanging_test.go` allows a short page | As strict | The rows that it has must still be of one version |
| `late_uploads_test.go` | Stricter | A late upload must now be refused, where it had only to be swept |
| `cut_offs_test.go`, `backup_lock_test.go` | As strict | Only the record of orders gets through. The old timing of the spoilt backup has a test of its own |
| The oracle's `unplaced`, by label | Stricter | Two feeders can no longer both have a step |
| The script of two holes in the only log | As strict | Its first hole covers all that the write logged, and the same answer is required |
| The tests of Telegraf's buffer, the console, CSV columns and PromQL's steps; the new oracle of `querytest`; the daemon's `orders_test.go`; `versions_test.go` | Not read | |

## Checks that had been eased

These are the ones that [the list](bugs/tests-that-were-eased.md) still called weaker, or said to hide a fault.

| Check | Now |
|---|---|
| The last write after two old disks (`dcab84a0`); a store's restart without control (`4aa6246c`) | Restored, as a dispute and as live points |
| Estimated rows of the editors (`5585df8e`) | Restored: each amount is exact |
| `accept-loss` after a recovery of control (`fd902603`); the ledger of orders (`d18adcc8`, `6fc08d8f`) | Restored where there is a bucket |
| A drill's false loss (`34f26ec1`) | Confirmed. It is no longer called proven, and `--drill` avoids it |
| Points before `retained_from` in the fault run (`f3d4a3c1`) | Confirmed. Each group has expired as far as it had got, which no client can see |
| A bucket that was put back may lose a row that only a refused delete named (`4c44b4c3`) | Still **weaker** than it need be |
| The three cases of clocks, the end of a restore's loss, and the replace of an older summary | Not looked at again |

## The backlog that fills a disk

`TestABacklogLeavesRoomForItsCheckpoints` failed on 5 of 60 seeds of `4c6f07b7`. In the two that were traced, the small store was already overfull, and led nothing.
`Host.takes` then admitted each group's backlog as tiny, whatever checkpoints were owed. The log grew by 650 KiB in 50 ms, and the next checkpoint took the last 590.
With 512 times its size left free in place of 8, none of the 60 failed. But `TestAFullStoreThatIsNeededTakesOnlyABacklogThatFits` then did, so size alone cannot tell the two cases apart.
After `7b2ec3e6`, on `aefcc6fc`, none of those 60 fails.
