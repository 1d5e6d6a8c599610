# The last check of cluster format 3

Whoever wrote this entry wrote none of the product's code. It says what was run on the finished code, on which commit, and what was not.
The runs on separate machines, with power cuts that drop unsynced writes, have [their own entry](last-runs-at-scale.md).

## Changes to fault tests and promises

At least 7,500 seeds on `157ca64c` gave four failures. All four were answered by changing a test or a document, so each change was judged.

| Change | Seeds | Judgement |
|---|---|---|
| `5a946d42`: the trial expects no proof from witnesses that a group never took up | 200820, 1000200452 | The old check was wrong. Until a list of witnesses is committed, the group commits by a plain majority, so the record that they were offered proves nothing. Status must still name the command, which must lose nothing, and healthy groups must still get witnesses |
| `4c6f8cec`: the promises say that a new group has no witnesses at first | The same | This narrows a promise of service, and none on data. "In its first second" was not the rule, though: a group has none until it has committed their list, however long that takes. |
| `18c02bad` undoes those two: a group gets no points before it has its witnesses | The same | Better than my judgement, which had let the narrower promise stand. The promise and the trial are as strict as before, and a directed test is added |
| `6dac764a`: a trial fails once its nodes have sent 1 GB | | Only stricter |
| `4eed9dc3`: the trial backs up again when a backup says that it lacks the labels | 10000200142, 10250200029 | As strict: each lack must be declared in the backup, and the next backup must lack nothing. But only the manifest said so. With the labels' object removed, `wattshed backup` named the loss as points "from 1970-01-01 to 1677-09-21". `6c8bbc6b` mended that |
| `9f3e1f5d`: the race detector gets a plain run's seeds | | **Narrower** than in `d5497f8`, which gave it every seed. No test is left out and no limit differs, and all seeds still run without the detector |

## The record of clients

A checker that shares no code with the system, the simulator or the fault run drives real processes. It is not in the repository.
It notes when each request was sent and answered, and afterwards holds each answer against what had been acknowledged before it began, and sent before it ended.

| Promise | What the record must show |
|---|---|
| An acknowledged point is returned once, bit for bit, in either tier and across cutovers | Readings and latest readings are in order, lack nothing that was acknowledged, and have nothing that was refused or never sent |
| Summaries and aggregates count each point once | Counts and extremes are exact, and sums right to 1 part in 10^12. A point in flight gives a lower and an upper bound |
| That holds for any point within `--max-age` | Points are up to 5.7 days late. None is `too_old` within the limit, or `future`, or `invalid` |
| A repeat stores nothing, fields can be added, and the first value stands | A value one bit away is never acknowledged, and no other line is a `conflict` |
| The feed gives each reading once | A reading comes again only with more fields or after an edit, and the consumer's copy ends equal to the record |
| No read shows old values after an edit, and no resend undoes one | Each point of an edited meter has a version that could be current during the read. Old values are sent again, and must be refused |
| Each answer uses one version of the labels | Every sum by feeder in an answer fits one import, with its dates |
| An export or a backup has all that was acknowledged before it began | Both are made during the faults. DuckDB reads the export, and a new cluster is restored from the backup |
| One bad disk costs nothing, and the cluster settles by itself | No loss is declared, no process ends, and the only command is `accept-clocks` |

The faults are kills of one, two or all nodes, clean stops, pauses, cuts in one or both directions, an empty or an old disk, and a dead cold store. The scheme changes every few seconds.
The load is about 4,000 points a second on 1,440 meters, of which a few are far busier, so it says nothing about peak traffic.
As a test of the checker, one acknowledged point that was never sent was added to a record of 302,333. The checker reported it missing from readings, a cold summary, a sum by feeder, both exports, the restore and the feed.

## What was run

The logs of the first three rows were lost with their machine, so those rows rest on a report.

| Commit | Run | Result |
|---|---|---|
| `9d2bdd94` | The README's two commands in a clean clone on 2 cores, and the demo from the release archive and from a git URL | Passed. The tests took about 25 minutes |
| `4b4db826` | Upgrades from the three releases, and the tests of `d5497f8` | 14 of 14 upgrades passed, and so did those tests, but for the steps in the changelog |
| `157ca64c` | At least 7,500 new seeds | The four failures above |
| `bcc16049` | Five records of clients: 3.4 million acknowledged lines, 7,088 answers, 105 faults, 783 edits, 31 exports and 5 restores | No complaint |
| `bcc16049` | The fault run for 3 to 6 minutes with each of `-edits`, `-ruinous`, `-restful -cold-caches`, `-small-disks`, `-lasting` and `-stores 20` | Five passed. The third met a mistake of its checker, below |
| `bcc16049`, `6bf61875`, `9695d592` | 712, 1,408 and 380 new seeds, evenly over all 18 kinds of trial | All passed |
| `9695d592` | Three records, each of which begins on a release, kills it under load, and goes on with this code: 2.4 million lines | No complaint |
| `9695d592` | The fault run with 68 stores and relays | Passed |
| `e1d8e961` | 4,292 new seeds; three records of 2.1 million lines and 70 faults; the fault run with `-edits`, `-ruinous`, `-restful -cold-caches` and `-fleet 2000000` | All passed |
| `e1d8e961` | The README's two commands in a clean clone on 2 cores | The demo passed. **The tests failed,** in one of 88 packages, after 28 minutes: see below |
| `ba9ba02c` | Saving the cluster of format 3 again | The same bytes as `3a11a0e3` committed. Its three nodes have no witness's files |
| `644995e2` | The demo from the release archive, and from an install by a git URL | Both passed, and showed the backlog |
| `e7bfb974` | 592 new seeds; three records of 1.9 million lines and 62 faults; the fault run with `-edits`, `-small-disks`, `-lasting` and `-stores 20` | All passed |

`e7bfb974` has the last change to consensus. By their titles, the commits after it change messages, help and comments, beside the fix below. None of these checks ran on them.

Not done: the goal was 20,000 seeds on the last commit, and 7,384 ran over five commits, at about 7 processor-seconds each. The busiest sent 205 MB, a fifth of the new limit. The scripts of old bugs were not repeated after the last fix, and the race detector never had all seeds.

## A test that failed on two cores

`TestATimelineLargerThanARequestIsRestored` splits a partition at 16,000 long ids. Beside another package's tests, that request got a 503 four times in 32 s, while the log said that control's leader was busy.
No answer was wrong. Run alone on `e1cd4e8c`, with other work on its two cores, the test passed in 32 s.

## A false complaint about health

In `-restful -cold-caches -seed 303`, all clocks had been a day slow, and a router said `ok` twice "though requests fail". [An earlier check](check-edits.md) had left the same complaint untraced.
The record shows that the router had stopped putting off lines an hour ahead just before, and refused them as `future`. After 1.6 s it put off one line that was 18 s ahead, and its next health was not `ok`.
So each health was true. The checker had joined the two, since they were under 2 s apart.

It now excuses an `ok` only if the router has, since the last write that it put off, refused as `future` a line that was no further ahead. The same record then passes. I wrote that change myself.

## The scripts of old bugs

All 177 ran: 173 on `bcc16049`, and the four for relays on `9695d592`. 162 held as they are, and one shows Telegraf's own panic, as before. The other 14 could not reach their check, or expected what was changed on purpose. Each holds once it is restaged.

| Scripts | They expected | Restaged |
|---|---|---|
| 5 | A restore from the cold store to declare no loss | Four accept the loss first, and one requires it. The counts must still be exact |
| 4 | One old disk to fork a group | Two disks are put back. One then lets the restore write its loan, and one gives the `--as-of` that `restore` names. In one run, writes did not resume within a minute of that rollback, and I did not see why |
| 1 | A group to answer without the only store that has its last write | No short answer may be complete, and all points must be read once the store is back |
| 1 | A point of an hour ago to be `too_old` | It is eight days old |
| 1 | A leader that is cut off from its peers to commit nothing | Its detours are cut too |
| 1 | A CSV answer to begin while it is read, through nginx with HTTP/1.0 | The router is stopped after 4 s, and `curl` must fail |
| 1 | Six groups to lose their majority | New stores joined just as two died, and control founded three more groups on those. The new ones now start 10 s later |

A profile put 0.6 s of that request's 1.1 s in the planner, which searched all of a group's pieces for each one that it moved. That is the likely cause, but I did not trace why no retry succeeded.
`2a735dc3` makes that step much cheaper, and the test alone then passed in 15 s. The whole run on two cores was not repeated after it.
