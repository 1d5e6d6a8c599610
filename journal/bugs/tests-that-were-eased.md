# Tests that were eased

A reader of the history, a model, listed the tests that had been eased or removed, or that fail by chance. Another, who wrote none of those changes, judged them.
"Right" means that the old test was wrong, or that another is as strict. "Hides a fault" means that the old test fails today, for a reason that is still open.

## Up to `c330190e`

| Change | Verdict | Evidence |
|---|---|---|
| `dcab84a0` removed one test of a last write, and eased another | **Hides a fault** | Both old tests were run again, and no loss is declared. Three fixes [have failed](two-old-disks-drop-a-last-write.md). The README lists it, with a script |
| `9a3026cf` moved known issues out of the README | Undone | They are listed again |
| `d3694276` makes the holes in all logs under one leader | **Hid a fault, which is partly fixed** | [Two simulated tests](holes-before-a-change-of-leader-leave-a-false-loss.md) now move the lead on purpose. One move is no loss. Two can still leave a false one, so the test of real processes stays as it is |
| `4aa6246c` removed the test of control's restart beside dead stores | Right | It required a timer to end a wait for proof. `TestControlThatWasPutBackWithItsRoutersWaitsForTheLastStore` shows why none may. It fails today, since its store dies in the cluster's first seconds. `TestAPowerCutThatKillsOneStoreNeedsNoOperator` has that fault 6 s later, with a tighter limit |
| `4aa6246c` removed the test of a store's restart without control | Right on safety, but **hides a refusal** | It required a pledge on the word of any peer, which misplaces points after one old disk. Under its timing, writes are refused today, as the README says. `TestStoresRestartInTurnWithoutControlAndRefuseNothing` covers later restarts |
| `37891b6b` removed the test of a restore's merges | Right | With a loan, the old test finds that the source deletes nothing. `TestASourceThatRunsAgainKeepsWhatARestoredClusterHasYetToCopy` has the merges. A waived loan is a known issue |
| `b759fe17` removed the tests of a rolling upgrade | Undone | `TestAReleaseUpgradesByRollingRestartUnderLoad` and `TestTheFormatWaitsForEveryNodeThatIsNotRetired` |
| `44a43951` gave three tests of control milder faults | Right, at a cost in service | All three old tests were run again, and fail by a refusal. Each takes a member away together with most witnesses, which looks just like one old disk. That is a [wait for proof](../../docs/promises.md#waits-for-proof) |
| `c531db65` and `b3bd46e8` run `accept-clocks` | Right | By reading: a mended clock looks like a jump ahead, and no clock alone may age data |
| `6da73823`, `08dfa0d8` and `dcbceda5` act as an operator | Right | By reading: the first acts only if status names lost nodes and no witnesses vouch. The second comes after a `recover`, and any declared loss fails the trial. The third ends only imports that their own editor gave up |
| `49184c95` and `c04f723a` excuse some health during refusals | Right | By reading: they apply only if every line that was put off is stamped ahead. Health must then not be `ok`, unless the router has since refused such a line for good |
| `9ecf0151` and `c84ef5d8` allow points further ahead | Right | By reading: only around faults of control or clocks, and by at most 2 s beyond the clocks' own error. The manual lets such a line wait for its time |
| `34f26ec1` excuses a drill's false loss | **Hides a fault** | It excuses only the drill's own entries. The README lists it, with a script |
| `a98f00ef`, `4eed9dc3` and `8cf893de` excuse a new field, missing labels and expired points | Right | By reading: only a field that no client could send before the read, a lack that the backup declares, and a point past the cold retention |
| `eff95c77` lets the feed skip a version | Right, but was too wide | The manual allows it. The trial also excused a point whose later line had been refused for good, and no longer does |
| `667cdd01` allows a purge 12 minutes | Right | By reading: a fault lengthens the hot retention, and a purge waits for that |
| Random trials do not look for erased values in hot files, edit wide rows, or check outcomes in disasters | **A gap** | Only directed tests do. The bucket is now checked after a move or a drill too |
| `05e0e4de` and `557ac22a` turned late points off | Undone | [Both run on the defaults](a-restore-from-the-cold-store-declares-too-little.md) |
| `fa005184` repeats an audit's read for 5 minutes | Right | By reading: only after a 503 from one replica, which may be replaying. What it must hold is unchanged |
| `04ecb2b2` raised a limit on messages from 600 to 750 | **Hid a fault, which is fixed** | [Probes came in bursts](probes-of-health-swamp-a-group-with-no-leader.md). The limit is 600 again |
| `66ea1b59` and `9f3e1f5d` give the race detector fewer seeds | **A gap** | CI has no time for more. All seeds still run without it. The watchdog counts real time, and no limit of a trial depends on it |
| No long check ran on the last commit, nor any of 1,000 nodes, Grafana, systemd, containers or real arm64. The models leave rules out | **Gaps** | No test was eased, so there is none to restore. [Testing](../../docs/testing.md#what-is-not-checked) lists most |
| 14 scripts of old bugs were restaged | Not confirmed | [Each has its reason](../check-final.md#the-scripts-of-old-bugs), but they were not run again for this table. One stall that it reports has no known cause |
| `9f3e1f5d`, `6b9745ed` and `00e83099` shield tests from a busy machine | Right | By reading: no check of an answer changed, and the simulator tests the time limits |
| `56e2ab36` and `0f8fd3c4` wait for a settled cluster | Right | By reading: the tests kill more than a group can lose until the router is its witness. The status that said `settled` too early was fixed, with a test |
| A large split got 503s on two cores | Not reproduced | No test was changed. It passed 3 times of 3 on two busy cores, in 7 to 10 s |
| The tests of a planned stop and of a slow store may pass by luck | They do not | 60 seeds of the first waited at most 23 ms, of 100. 30 seeds of the second all passed |
| The tests of kept raw points and of a runaway meter failed when starved | Not reproduced | They passed 6 and 2 times on four busy cores. The causes are still unproved |

## Since then

| Change | Verdict | Now |
|---|---|---|
| `833e97b0` and `0dd0e839` run `accept-loss` after a recovery of control | Too wide | The wait is the price of [a fix](a-recovery-of-control-forgets-orders.md), so the command stays. But every sound node must first be heard and every point read, and it may give up no point, copy or group |
| `3c4deda1` and `7383e2d5` allow any point before `retained_from` | Too wide | [Each such point is required or forbidden](two-checks-of-the-simulator-lag-behind-fixes.md) |
| `623265a0` gives the editors' register no leaps | Too wide | [Its slack is 0 again](two-checks-of-the-simulator-lag-behind-fixes.md) |
| `1aeef886` and `af995bec` spare older summaries some cases of `TestACorrectionDropsNoReadingThatItDoesNotName` | Too wide | Each replace has new values, meets each kind of summary, and has one right outcome. Where a summary cannot show its times, that is a refusal: other readings give the same summary, so the first version required a guess |

## A second check, up to `55400342`

A checker of tests, a model that wrote none of these changes, judged them. A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| The clock's case "and are mended after a stop" | **Weaker** than `c330190e` | It no longer requires `future` to resume without an operator. A new case shows that slow clocks look the same, and another keeps the old outcome for machines that ran on |
| `TestAnyNumberOfShortRestartsIsMadeUp`, `TestShortStopsAreMadeUpThoughTheClocksAreSetLate` | **Weaker**; neither was in `c330190e` | Time may lag after several short power cuts. The old form contradicts the test of steps that pass for stops: [a cost](what-the-fixes-cost.md#waits) |
| The trial's case "time only lags" | **Weaker**; not in `c330190e` | A delete with no end must succeed only after a timed stop. The old fault stays, and must be refused: the same cost |
| `TestAJumpOfMostClocksCostsNoWriteAndAgesNothing`, and the keeper's check of the horizon | As strict | The first now forbids the wait. The second changes only for a new test |
| `TestAConflictIsFinalThoughTheLeaderFails` | As strict | Each case has one outcome. New ones forbid a conflict that is unproved |
| `purging_test.go`, `salted_test.go` | As strict | A file that does not open fails the search, which must first find the values in all seven kinds |
| `buckets_test.go` | Was weaker; mended | It skipped a summary that did not open, so a wrongly derived salt would hide erased values. That now fails the trial |
| `following_test.go` | Was weaker; mended | The feed could lack a point with extra fields that was known only from a summary or a conflict. It is owed again. With both mends, 104 seeds passed |
| `corrections_test.go` | **Weaker** in what it must accept; not in `c330190e` | A replace that names every reading of an older summary must now be refused if that cannot show their times. On dropped readings it is stricter. The imports that it skips were never run, and are a known issue |
| `TestABurstOfColdQueriesWaitsItsTurn` | As strict | Only its set-up waits longer. Each query must still get a summary |
| `TestABucketThatGoesColdBetweenTwoRequestsIsJudgedWhole` | As strict | Two points are refused in two spans, and the same rows are read |
| The known scripts of an equal value, a register's return and a split under fast clocks | As strict | Run: each old script holds, and each new one breaks on what is left |
| The known script of a late upload | As strict | Run: it still breaks, for a service that cannot cancel uploads |
| The tester's script of that bug allows a 408 | As strict | Run: it breaks on `c330190e` and holds today. Without its trigger it holds on both |
| Four planted bugs with new quotes, two of them in `bugs_annex_copies_test.go` | As strict | Run: each is caught |
| `querytest/energy.go` | As strict | It follows the manual's new rules with the same tolerance, and fixes `estimated` for each row. It cannot see a wrong rule. The test against a register's true count can, and keeps its seeds |
| The other tests of energy and CSV | As strict | They only gain cases |
| `0a7af910`, `2cf19cdc`, `totals_test.go` | As strict as `c330190e` | From `retained_from` on, all is owed. Earlier points are forbidden unless the retention was lengthened. Then only one that expires during the read, or whose time was backdated, may go either way |
| `fd902603` | As strict on data; **weaker** on progress | `c330190e` needed no `accept-loss` after control was recovered |
| `5585df8e` | **Weaker** than `c330190e` | Past 256 possible histories of a meter, an estimated row may be too low. That was 27 of 11,985 amounts in 16 seeds. A row may also match any history that older changes in doubt allow |
| `memory_test.go` | As strict | Known meters must still be stored. The eased line checks only the set-up, and its old form has a test of its own, with one replica |
| `disaster_test.go` | Stricter | It lost an excuse for wrong clocks, and gained audits and resending |
| `sim/bucket.go` | As strict | Its faults and draws are unchanged. It reports unanswered uploads, as the S3 client does |
| `links_test.go`, `releases_test.go` | Stricter | The README itself must link each script. The three older releases keep every test |
| The console's `usability_test.go` | As strict | It requires the offer of a meter, and after a click the same id. The peak's value and time are unchanged |

## A third check, up to `92b87c6e`

Another model, which wrote none of these changes, judged those that had no verdict, and tried to restore the weaker ones. A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| `b2e57313`, the daemon's `memory_test.go`; not in `c330190e` | Was weaker; mended | It counted requests only with the spool's folder taken away. Run: it passed a router that grants spooled bodies no memory at all. Such a body must now wait too, and that router fails |
| `shapes_test.go`, `ledger_test.go` | Stricter | The checks moved to `fields_test.go`. A point whose lines all have the same fields must still have just those, in rows and in summaries. A temperature that only a refused line had is now forbidden too |
| `claim_test.go` | As strict | The three old seeds keep their timing and checks. Three more aim at the new moment |
| `edited_cluster_test.go` | As strict | Its replaces consent to undo deletes, as all did on `c330190e`. Only directed tests meet a replace without consent |
| `loans_test.go` | Stricter on data; **weaker** on service | The loss must begin exactly where cold time ends, and wrong clocks excuse no point. It has no end, so new points are read as `lost` until the operator accepts it. The old end [hid lost points](a-restore-from-the-cold-store-declares-too-little.md), so it cannot come back |
| The editors' `ledger.go` | Stricter | A replace may no longer drop a reading that it does not name |
| The editors' `check_reads.go` | Stricter | From `retained_from` on nothing changed. Earlier points were ignored. In the simulator each is now required or forbidden, unless it expires during the read |
| `5585df8e` | Mostly mended; still **weaker** | An estimated row is now followed through 65,536 histories. Run: in 20 seeds the rows with only a bound fell from 199 to 14, of 16,549. That costs 3% more time. Doing so for every read cost 29%, at a quarter of that depth |
| The clock's case "and are mended after a stop" | Stays **weaker** | The case after it gives the keeper the same readings, from clocks that are a day slow. The old outcome would refuse its live points for good |
| `fd902603` | Stays **weaker** on progress | A lost disk may have been the only one with an order, and nothing else shows that it had none. Only the operator can [give it up](a-recovery-of-control-forgets-orders.md) |

## A last check, up to `4c44b4c3`

A tester of the fixes, a model that wrote none of these changes, judged them. A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| `f3d4a3c1`, the fault run's checker | **Weaker** before `retained_from`; as strict from there on | Once the cold retention has been lengthened, any sent point before that time is allowed, and none is required. Run on seed 41's record: an answer passes without its 179 earlier rows, and with a row that had expired long before. A repeated row, doubled counts and a missing later row still fail. The simulator requires or forbids each such point |
| The same: should the system have changed? | No | The manual allows those rows. Beginning at `retained_from` [hid imported history](imported-history-is-hidden-after-a-longer-retention.md), so the checker was wrong. That record still fails, for one write that was answered in 4.07 s |
| `querytest/energy.go`, from `af8a86d1` to `d8842823` | As strict | Its comparison and tolerance are unchanged, and it fixes `estimated` for each row. It follows the code's rules, so it cannot see a wrong one, or a needless mark. The new test against true counts allows each family a number of wrong answers with no mark, up to 169 of 1,000 |
| `hours_test.go` | Stricter | A skipped known issue is now required, in 33 cases and three tiers. Only its run with no false reading is gone |
| `TestOnlyUnstampedFlowsThatFellAndCameBackAreDoubted` | As strict | A lower `rate` keeps its bucket in one row, as an earlier release did. Its checks are unchanged |
| `d18adcc8` removed two trials, and the notes from the ledger of orders | **Weaker**; none of these was in `92b87c6e` | They tested a fix that [was undone](erased-readings-show-after-recover.md). An order that only lost nodes knew may again be missing until one returns. Both bugs keep a test that is expected to fail, and a new trial forbids a drill's delete. Run: the known script breaks, now with the cold store up |
| `6fc08d8f`, `inherit_test.go` and `marks_test.go` | Stricter on data; **weaker** on erasure | A lost delete must now fail after an import, where it had to be carried out. No case has a replace that ran on, or a late write. Run: a lost delete still erases an acknowledged late write. `marks_test.go` now fails if its known issue is gone |
| `abc70faf` | As strict | No check changed. Six trials asked for no cold store and got one, and now run only without. Run: all six also pass with one |
| `a4977259`, `clocks_test.go` | Stricter on refusals; **weaker** on progress | A point from the future must stay retryable until the meters have agreed for an hour, where one judgement was enough. It must still be refused for good in the end. The test allows two and a half hours for that |
| The known scripts of a lone control (`ea02cf70`) and of a false low reading (`d8842823`) | As strict | Run: each old script holds, and each new one breaks on what is left. A trial requires the first old case, and a test of every range the second |
| `4c44b4c3`, the editors' `register.go` | As strict | It has the manual's rule that a rise after a doubling is a leap, and still fixes one outcome |
| `4c44b4c3`, `buckets_test.go` | Right, but **weaker** than it need be | A purge must take erased rows out of a bucket that was put back, so the old check was wrong. The new one also excuses a row that only a refused delete named, or that a later replace stored. Meters that no delete named are checked as before |
| The editors' `editor.go`, `feeders.go` and `register.go`; `holes_test.go`, `false_losses_test.go`, `shapes_test.go`, `lost_orders_test.go`, `lost_history_test.go` and `proof_test.go`; the mock in `TestABackupGivesUpOnlyWhenFailuresGoOn` | As strict | Earlier testers of the same session, all models, found so by reading |

[A later check](../check-format-5.md#checks-that-had-been-eased) says which of the weaker ones format 5 has restored, and judges the tests that changed with it. [The one after it](../check-overload.md#checks-that-had-been-eased) has the rest.

Two scenarios changed after those checks. [The next one](../check-sql-and-access.md#checks-that-had-been-eased) has judged them, and the limits that had been eased since.

| Test | Change | Reason |
|---|---|---|
| `TestAnOldBucketIsNotSwept`, and the drill's test beside it | A blank counts as swept, both where a sweep is awaited and where none may happen | A sweep now leaves a blank, so the wait never ended and the checks could miss a deletion |
| `TestARouterThatServesWhatItCanStaysReadyWithoutControl` | The cluster gets six partitions, and the ready router must store a point | Its one partition was on the store that it killed. The router could store nothing, and was ready only because it counted groups with no partition |
