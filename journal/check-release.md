# The last check of format 5

A model that wrote none of the product's code tried the history of a reading and SQL with limited tokens, ran the fault run and new seeds, and judged the tests that others changed.
Fault runs had cores of their own. All else shared a machine whose load was about 100, so it measured no speed.

## The frozen code

These ran on `0fb7fd1b`. The fixes after it, such as `4d0d90ef`, had none of them. **No run lost, doubled or changed a point.**

| Fault run | Faults | Lines acknowledged | Result |
|---|--:|--:|---|
| `-lasting` | 14 | 197,489 | Held |
| An upgrade from `4c6f07b7`, with edits and backups | 25 | 173,061 | Held |
| `-restful -cold-caches -backups` | 19 | 128,420 | Held |
| A flood, with all nodes on two cores | 13 | 8 million | Held |
| `-ruinous` | 10 | 194,770 | **Not settled a minute after a rollback of all stores** |
| `-small-disks -edits` | 19 | 113,203 | **3 answers took up to 4.2 s** |
| `-stores 20` | 8 | 165,317 | **12 answers were late, by about 0.1 s in those shown, and a `slow_store` outlasted its minute** |
| A flood through 16 routers | 12 | 65 million | Held |
| `-fleet 2000000` | 13 | 54,781 and the fleet's | Held |
| `-edits -backups` | 14 | 136,238 | Held |
| Only power cuts | 37 | 108,526 | Held |

During the first seven, my own run of old scripts overloaded the disk that they all shared. That probably explains the three that broke, but they were not traced.
With those scripts' files in memory, the three seeds ran again for about half as long. No answer was late then, and `-ruinous` held. The other two showed something new.

- **`-small-disks -edits`: a point was missing from `top` by voltage.** The checker was wrong. That point had no voltage, since the only lines with one were refused, and it excused that only in a full answer. I mended it myself, and someone else has accepted that.
- **`-stores 20`: health was `ok` nine times while reads of a damaged cold object had failed for over 15 s.** That is open and not traced. The README lists it, but it has no test.

| Check | Goal | Done |
|---|---|---|
| New seeds | 20,000 on this code | **350,** of which 0 failed. 5,092 more ran on earlier commits, in every kind of trial. One of those fails on this code too |
| The scripts of old bugs | All 385 | **256 ended.** 239 held. Of the other 17, 16 are among those that did not hold on `37932b25`. Before the files were moved to memory, about ten more failed, of which one had writes refused. Not all of those ran again |
| The README's tests, in a clean clone on two cores with an empty cache | Under 15 minutes | **Not shown.** On `d9acd928` they took 25 minutes and 38 CPU-minutes on a busy machine, and the simulator's package met Go's limit of 10 minutes. The command now allows 30, and leaves out 14 more long tests. On `b9a49908`, on a busy machine again, they had not ended after 20 minutes, with no failure so far |
| The demo, an install from a git URL, and the README's first steps | They work | They did, on `d9acd928`. With its first build, the demo took 5 minutes on those cores |

## Before the last fix

| Fault run | Commit | Faults | Lines acknowledged | Result |
|---|---|--:|--:|---|
| `-lasting` | `37932b25` | 9 | 233,888 | Held |
| An upgrade from `4c6f07b7`, with edits and backups | | 30 | 219,283 | Held |
| `-ruinous` | | 12 | 222,346 | Held |
| `-small-disks -edits -restful` | | 22 | 232,566 | Held |
| `-stores 20` | | 18 | 162,709 | Held |
| A flood, with all nodes on two cores | | 22 | 25 million | **86 answers took over 4 s.** Nearly all were to writes sent in their router's first second |
| A flood through 16 routers | | 8 | 60 million | **One answer took 4.07 s** |
| Only power cuts | `12acbd65` | | | Void. Other tests' mount namespaces held the disks that it had shut down, so they never came back. The tool now says so |
| Only power cuts, with edits and backups | `22ec81bf` | 46 | 130,262 | Held |
| `-restful -cold-caches -backups` | | 19 | 164,779 | Held |
| The first flood again | | 21 | 16 million | **One answer took 4.6 s,** to 130,120 lines |

So the late and unanswered writes of [the last check](check-sql-and-access.md) did not recur on quiet cores, except under a flood.

### History, and SQL with a limited token

A script kept its own map of 24 meters' points and corrections, on a secure cluster of five stores. Three tokens replaced, added, erased and restored readings, hot, cold and just going cold. Some commands were killed and repeated.
Meanwhile nodes were killed, paused, cut off and wiped, the scheme changed every few seconds, and backups ran. The script is not kept.

| Promise | Tried | Result |
|---|---|---|
| History has each change once, with its old and new values, token and reason, until a delete erases it | 1,319 answers with 172,000 rows, in pages of 7 to 10,000, in five runs up to `808eec77`. One kept raw points, and two had floods | Held |
| A backup has that history | Each run's last backup was restored and read whole | Held |
| A limited token sees only its own meters and time | About two thirds of those answers, by a prefix and by a label that changed up to six times for a meter | Held |
| SQL is exact or an error for such a token | 1,109 answers to 12 shapes of statement, `max(time)` and `DISTINCT ON` among them. 179 more were refused for needing cold points | Held |
| A reason stays text | Formulas, escapes, bad UTF-8 and 501 bytes, as a table, CSV and JSON. Twelve odd requests | Held |
| A cold store in parts is one bucket | The last two runs had two parts behind TLS, which were killed, paused and cut off too. Each meter's count and sum were compared at the end, and `check-cold --deep` read the backup | Held |
| A shelved delete holds | Another script erased 60,000 meters of 72,000 in five deletes, of which four were shelved, just before that code landed. Its four runs had kills, moves, a store that was away, an empty and an old disk, damaged and removed volumes, `recover` from a survivor that had missed all five, and a restore. It read the points, the history and the list of edits, and tried imports and repeats | Held. In the one run with a short retention, all became `done` |

In two runs the script itself failed part-way, once in its moves and once in its edits. The answers of those runs were still judged.

### Seeds

| Failure | Cause |
|---|---|
| Seed 11004100208 of `37932b25`: erased values were back in the bucket after the delete was `done` | An unanswered upload arrived after its time had expired, and its name was free by then. `53ed5e8c` keeps a name for 40 minutes whatever its time |
| One seed in 25 from `53ed5e8c` to `22ec81bf`: the bucket is never emptied | The trial took those empty objects for points. `1ab1d446` mended it |
| Seed 754103099 of `240ef0fc`: a retirement takes over a minute, since control has no leader | [Open](bugs/two-rare-waits-of-control.md), and in the README |
| Seed 10004300027 of `808eec77`, with small thresholds: a delete stays `purging` | Cluster time was three hours behind, so nothing went cold. Likewise open |
| Seed 754200727 of `71259211` and `0fb7fd1b`: control has no leader for 105 s, with all nodes up | **Open, and not traced.** One member's disk was wiped, and put back old before it could vote again. Another's was full, and all then lost power |
| Seed 1004200994 of `71259211`: `recover` asks about an order | After a lost majority of control, as the manual says. The trial's operator gives no answer there, so this seems the trial's fault. It is not mended |

### The scripts of old bugs

On `37932b25`, 352 of 385 held. Six more did when they were run again with cores to spare: the first time they had lacked time, and two had ended as broken. The other 27 showed no new fault.

| Scripts | Why they did not hold |
|--:|---|
| 1 | The known 410 of the feed |
| 7 | They need an `--ignore`, a declared exchange or the new manifest for Kubernetes, as their successors in this repository have |
| 6 | They use Telegraf's withdrawn files |
| 4 | `recover` now asks for `--take` or `--drop`. Their successors hold |
| 7 | The product now refuses or avoids their first step, or a file has another layout. That was inferred from the step that failed |
| 1 | Its race did not come about, twice |
| 1 | It needs Spark |

## Tests that were changed

A verdict is by reading, unless it names a run.

| Change | Verdict | Reason, or what could go unseen |
|---|---|---|
| `4054af48`, `feeders_test.go` | Was **weaker**; restored | A power's short answer was excused by a flag that no client sees. It must now have the warning too. Run: 24 seeds pass |
| `37932b25`, the older copy | As strict | A paused original can sweep nothing, so all that the copy adds is seen. No script has the two running at once |
| `6421e277`, SQL beside faults | As strict | It skips only the first 2 s, in which no bucket is whole |
| `d16bb2cd` and `56545b69`, the planner | Right for the new design, and **narrower** | Groups now pass on their own leads, which the planner's tests only model. They show that control adds no handover. The real ones are timed by `TestNoRequestWaitsASecondWhenAStoreHalfFails` and consensus's tests |
| `b41516fa`, `a7f5a325` and `1066826d`, the planner | Stricter | Each adds a case |
| A flood is shed, from 75 to 60% | Restored | `182cef62` found the cause |
| A retry beside backlogs, from 250 to 350 ms | Stays **weaker** | Run: it takes 332 ms. Only a change to the router can restore it |
| `telegraf_test.go` is gone | Right | So is the file that it tested. JSON and `consume` have tests of their own |
| `editors/register.go` is gone | **Narrower** | The editors' counter is exact, but has no break. Registers with breaks meet edits, moves and power cuts in `bills_test.go`, and no old disk or ruin |
| `lost_history_test.go` | Stricter with a bucket; **narrower** without | Six tests of orders that came back by themselves went with that mechanism. One test takes them by hand. None has a retired node that returns with an order |
| `order_ledger_test.go` | Stricter | Each order must hold at once, also after a rollback and a restore |
| `cut_buckets_test.go` | Stricter | Three expected failures must now pass. Two tests promise whole buckets, so that no second try hides a refusal |
| `outgrown_test.go` | Right for the new rule, and **weaker** in one case | A lone control that is put back with its first flag had to wait. It now serves as `unverified`, which the promises state |
| `relays_test.go` | Stricter under faults; one case restored | It had lost the line that is repeated 140,000 times. Run: it passes |
| Two old disks beside a third that is up | Restored | It has 12 tries again |
| The script of a cold correction that is rolled back | Was **weaker**; mended | Its last read passed if it was refused. Run: it holds |
| `53ed5e8c` and `1ab1d446`, late uploads | Stricter | An upload must be refused after its expiry too. Only empty objects may stay, and another test requires them gone within an hour |
| `0d5ec0c2`, PromQL's ties | **Weaker** in the sign of a zero; stricter otherwise | Against Prometheus, either zero now passes in a quantile and in more extremes. The three ways of evaluation must agree with each other, bit for bit |
| `b5524437`, `62f5489f` and `994eab0e` | As strict | They remove races from the tests' own set-ups. No limit changed |
| `61ece51e` | **Weaker** twice, and not restored | The test of a successor demands only that both nodes hear of it, and no longer every point. That of a benched member repeats its slow spell until it shows, and has 60 s to settle in place of 10 |
| The limit on deletes, `limit_test.go` | Stricter | Large deletes must now be taken. The number of deletes is still an expected failure |
| `ba4e6a50`, `0c13f040`, `c0514ce1`, `12acbd65` and `2b3fb618` | Stricter | Each adds a demand or a case |

I changed two tests myself. Someone else has accepted the first, with `22be115c` and `c0b7efa5`, which take more of its times from the kernel.

- **The fault run's 4 s** now run from when the request left the sender's kernel until the answer arrived there, since a flood fills the load's own cores. After any retransmission they run from the call's start. A flood's own requests are now held to the limit, where they were only counted.
- **The test of a paused router** took a slow answer for the pause. It now waits for the kernel's word.

The last checker loosened four checks: a lacked order after control's disks went back (`b51a1daf`), marked energy beside unread time (that and `068884ce`), `unverified` answers after a rollback of every disk (`c54fff3b`), and an outage across a router's restart (`f005053d`). Someone else has now accepted all four: each excuses only an answer that says so itself, or a state that the trial has observed.

## The known issues of `4c6f07b7`

Of the 53 that had a script, 10 were still listed when this check began.

| Scripts | What became of the issue |
|--:|---|
| 32 | Fixed, or refused with the cause. The script is in `test/fixed`, and demands that. For six of them, about registers, the fix is that the energy is marked |
| 8 | **Not fixed, but flagged.** The answer now has a doubt, a warning or a loss that is not proven, and the script demands that. [Promises](../docs/promises.md#what-is-outside-them) lists them |
| 3 | Telegraf's faults remain. The files that met them are withdrawn |

Five of those scripts are in `long`, which `.ci/run` leaves out. The nine scripts there that need no quiet cores held on `808eec77`. That of a returning zone held on `71259211`, and that of a store's memory was not run. That of a stolen core broke in four runs beside other tests, one on `37932b25`, with waits of 7 to 19 s. Two more tries did not set up, so it has not been shown to hold.
The issues that had a test in Go now have one that must pass.

## What the simulator draws

| Where | Features |
|---|---|
| Among all random faults, by the counts of the seeds | Doubts and disputes, orders, drills, backups, late uploads, the write front, busy stores, labels, exchanges, the energy of powers and counters, history, and limited tokens |
| The same, only with small thresholds | Relays, and shelved deletes |
| Beside power cuts, moves and a failing bucket | Registers with breaks, facts, and PromQL's windows on the stores |
| Nowhere, since it has no HTTP | JSON and `consume`, which the fault run has. SQL, which has its own fault test. The access log, and a cold store in parts |
