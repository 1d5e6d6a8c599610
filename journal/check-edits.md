# Checking imports, corrections, erasure and labels

Until now a value never changed, and both fault checkers leaned on that: a point that had been seen once was owed for ever. This entry says how they learned about versions,
what that found, and what became of three findings that had been left untraced. Whoever wrote it wrote none of the product's code.

## The design of the checker

| Option | Why it won or lost |
|---|---|
| Give the two existing ledgers versions | Each of their rules would need a second case, and the ordinary seeds would all take new courses |
| A general search for a linear order | A summary couples all points of a bucket, and a total those of all meters |
| **Separate meters, whose values name their version** | Chosen. One package, `test/editors`, serves the simulator and the fault run |

A meter has four stamps in a bucket. A value is a digit times 256 to the power of its place, and each correction has a digit of its own. So the sum in a cold summary shows which version
of each point went into it, and its count and extremes must follow. Each field is then a register: a read may show any version that had been sent, unless a later one was known before the read began.

Totals, listings and energy are exact wherever no change is in doubt. A consumer keeps a copy by the change feed, which must equal the cluster's. Once an erasure is `done`, every summary in the bucket is decoded.
Hot files, logs and raw segments are not: only the directed tests look there. In disasters only complete answers are checked, and not outcomes, labels or the feed.

The checker was written from the interface before the code landed. A seed plus 10,000,000,000 adds the editors, so the other seeds are as they were.

## What it found

| Finding | Found by | Cause | Now |
|---|---|---|---|
| **Corrected points were lost** once an earlier erasure had been purged | Seed 10000000107 of `16a5b616` | A merge lowered the erasure's number over rows that had been restored | Fixed |
| **The feed never gave an acknowledged point** | Seed 10500000117 of the same | A group that an import had given past time took a late point as on time | Fixed |
| **Salvage brought an old value back** under a correction of one field | Seed 13000002034, which the author of the code ran | A version did not carry the rank of the fields that it kept | Fixed |
| Salvage left a loss declared that the copies disproved | 8 of about 100 ruinous seeds | Corrections of single fields on both sides of a fork, as far as I can tell | No later seed shows it |
| Data stopped going cold | Seed 10750000010 | A handover passed over a block whose points were all erased | Fixed |
| A follower made no progress for over a minute | Seed 10250003038 of `c817bb49` | After one slow chunk, each small file of a copy waited 1.8 s | Fixed |
| Erasures stayed `purging` | About 1 seed in 20 | Idle replicas took no checkpoint, a far-future point kept a run, and a file of labels counted as data | Fixed |
| `"to":""` erased all of a meter's time, and a mistyped id was reported as erased | Using the manual | | Fixed |
| An erasure stays `purging` for a segment that `af08deb` had left over | An upgrade by hand | After a restart, the sweep waits a quarter of the cold retention, or a day, for a rival | It ended after 937 s. The reason now says that the object is kept |
| A line is refused as `conflict`, though a read had shown it | Seed 10500003005 of `c817bb49` | Its answer was lost, and a delete came before the router's retry. The leader looks for rival values in its log, and not for erasures | [Fixed later](edits.md#a-conflict-after-an-unanswered-attempt), as was the like for an import across a fork, in seed 13000080128 |
| Health was `ok` for a second while lines from fast clocks were still put off | `faultrun -small-disks -seed 107 -for 4m` on `d91ea2f9` | Not traced. All clocks had been a day slow, and the nodes were restarting with right ones | Probably [a mistake of the checker](check-final.md#a-false-complaint-about-health) |

## Three old findings

**Points stored 12 s ahead** were the checker's mistake. While the clocks are in doubt no point is `future`, so it is stored once the horizon covers it. That is `max-future` plus a quarter of the lead.
A fault can set the lead to 8 s, which makes 12 s, and the checker allowed 11.5 s. `-lead 8s -only 'all clocks'` gave 12 such lines in two minutes, and none beyond the new limit. I did not have the first run's record.

**Seed 2110** failed because salvage had added a layer that the bucket had no copy of. Salvage now posts annexes, and only old logs can add a layer, so no trial can meet that again.

**The audit that lacked 94 points** very probably came from the prefetch that skipped rows of blocks, as [its own entry](lost-94.md) shows. I had concluded the opposite. I built `6248f91b` with a line that prints at each skip.
With a late window of 45 s it printed 3,549 times, and 134,004 points were missing. With the rig's default window it never did, in five runs. So I reasoned that a run of 80 s has no blocks, and reported the loss as unexplained.
But points that are ten minutes late make early blocks within seconds. Two of my runs had no such points, and the other three lacked the load and the competing programs with which it then failed three audits in three.

## The fault tests, against `d5497f8`

I read the changes to the simulator, the scenarios, the fault run and CI, and ran six old versions on today's code.

| Tests | Judgement |
|---|---|
| CI's jobs, outages, doubts, ruins, last copies, planted bugs, and those that moved to the files on deposits, loans and control's start | As strict, or stricter |
| Long stops, the start of a known loss, control's witnesses, forks by one old disk, and upgrades | They changed with their promises, and test the new ones as strictly |
| Stores that are away from control | It had been narrowed from kills to pauses. It passes with kills, so it has both again |
| A last write after two disks are put back | **Weaker.** One test was removed and two were eased. The old one fails today: the write is dropped with no loss declared. That was traded for no false loss after a power cut, and is among the cases outside the promises |

## What was run

Real processes had five cores, so the loads were light, and say nothing about peak traffic.

| Run | Result |
|---|---|
| About 2,500 runs of editing seeds, on many commits | The findings above. The last 966 seeds passed, on `d91ea2f9` and `3ca89887` |
| 1,850 new seeds of the other kinds | Two failed, both in the harness, below |
| 14 fault runs of 2 to 8 minutes in all modes but `-fleet`, one on a build with the race detector | No lost point, wrong answer or race. Nine passed whole, among them the last two, on `7b30a4bc` |
| The other five of those | Three met limits of the checker that were too tight, and one showed the second of false health. With relays, 53 of 7,685 writes took over 4 s, and the longest 5.5 s, on 76 processes |
| About 8,000 random queries of ten kinds against a model written from the interface, hot and cold, and after imports, corrections and erasures | All agreed |
| Four imports and corrections of 4.3 M rows, while nodes, the cold store and the command were killed | Every meter's count and sum, and the totals, were exact |
| Each of the three releases, with and without `--keep-raw`: upgraded, edited, backed up and restored | Every answer was right |
| About 100 wrong or odd commands, files and requests, and each new admin call with each scope | The two findings above |
| 177 scripts of old bugs | 176 hold. Eleven had to be restaged for changes made on purpose, and one needed a later build. The other is Telegraf's own panic |

## My own mistakes

- The first editors sent rival values into forked histories, which is a true clash. They also took a stored summary's time for its bucket's start, and asked routers for a field that they did not know yet.
- I required purges within two minutes. A resting replica may take three for its checkpoint, and an abandoned import holds its rows for fifteen. The fault run also lengthens the hot retention, so it now allows twelve, and only long runs check a purge.
- A backdated scheme may have its threshold below a pledge, and may take the time of expired points. Neither moves a point, and both checkers now allow the first.
- My model of energy spread a long rise over a change of label, and divided a cut step by its own length. The manual says otherwise, and the interface allows it.
- Seeds 1000040152 of `c817bb49` and 50251 of `1203ba19` fail in the harness, which claims the bucket by a first view that control has not committed. A real router asks for a fresh one. I left that, since the fix changes every seed's course.
