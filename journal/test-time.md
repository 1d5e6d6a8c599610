# The time that the tests take

## The problem

`go test ./...` took 21 to 25 minutes on two cores. Catching the planted bugs took over 20 minutes on 20 cores, so CI had dropped them.

## Planted bugs

Each bug was a compile and a link of the simulator, one after the other, and then a search on every core in shards of four seeds.

| Option | Verdict |
|---|---|
| Hooks in the product | No. The product would carry its own bugs |
| Keep a build for each bug, and run them side by side | A build takes 10 to 25 CPU-seconds, and most bugs fall to the first seed, in under one |
| Record the seed that catches each | Any change of schedule makes the record stale |
| One build, in which each edited function branches to an edited copy of itself | Chosen. An edit must lie within a function, so the two bugs that need other constants run in the build with small thresholds |

With the builds gone, a few bugs took nearly all the time. Drawing only the faults that bring a bug out mended most of them.

| Bug | First catch, all faults | Aimed at | Seeds that catch it |
|---|---|---|---|
| Serve a block that fails its checksum | None of 40 | Damaged files, a troubled cold store | 6 of 12 |
| Write to a bucket without the mark | 30th | An empty bucket | 4 of 10 |
| Delete the replicas of an old disk | 22nd | Every disk rolled back | 5 of 8 |
| Salvage forgets the points that were too old | None of 40 | A forked history | 3 of 12 |
| Adopt a manifest that the log did not commit | None of 40 | Drills | 1 of 10 |
| An old copy of a disk votes | 38th | Old copies | 1 of 10 |
| Carry on after a failed sync | 34th | Failed syncs, power cuts | 1 of 10 |
| Drop a merge's inputs before its output is here | 20th | Changed spans | 1 of 10 |
| Delete inherited objects without a wait | None of 40 | Drills | 1 of 10 |
| Delete while a rival runs | None of 40 | Drills | 0 of 10 |
| A merge drops every block that overlaps it | None of 40 | Changed spans | 0 of 24 |

The last three went to directed tests, so the trials are no evidence for those rules. The very last showed a gap: no test had a merge whose span ends inside the next block.
Aiming did nothing for a read from a stale timeline, which about one seed in 25 catches.

A catch now counts only if the seed passes without the bug. Before, a broken cluster would have caught everything.

## The suite

The tests took 1,440 CPU-seconds without the simulator's package. The dearest were the scenarios (327), the autopilot (214), the models (206) and the fault run (124).

I hoped for a faster simulator, but its profile is flat: the largest part is allocation, at 22%, and `GOGC=600` gained 8%. The waste was elsewhere.

- Garbling a log listed the whole disk for every bit that it flipped, which was half of such a seed.
- One test built a form of 50,000 meters by adding to a string.
- Twelve packages each linked the program, and on an empty cache two compiled it side by side, for about 80 CPU-seconds each. `go run -exec` keeps the link in Go's cache, and a lock makes packages take turns.
- Tests of real processes mostly wait, and ran two at a time. The scenarios' waits alone add up to over 15 minutes.

That was not enough. On an empty cache, compiling, vetting and linking take about 500 CPU-seconds of the 1,200 that two cores have in ten minutes. Go does much of it twice,
since the command is built with a profile and the other packages are not. So a plain run takes a share of the seeds and sizes, and CI takes them all.

## From half an hour to a quarter

The plain run had grown to 25 to 30 minutes again. `go test` runs two packages at a time on two cores, so it takes the time to compile, plus half of the packages' own times.

| Part, on two cores | Before | After | How |
|---|--:|--:|---|
| Compiling and linking, on an empty cache | 407 s | 191 s | `-pgo=off -vet=off`. The command's profile had everything compiled twice, and CI vets anyway. The two were not timed apart |
| The simulator's package | 1,047 s | 259 s | 10 seeds in place of 14, and no directed test of over 1.4 s |
| All other packages | 1,449 s | 763 s | Without the longest tests of each |

The packages' earlier times are from a busy machine, and are too high by perhaps a fifth. The later ones are from one run on quiet cores, in two halves that took 336 and 294 s with their linking.
That makes 12 to 14 minutes in all. The whole command was not timed in one piece.

The simulator's 550 directed tests run one at a time, since each takes over `crypto/rand`. No few of them were to blame: the dearest took 18 s of 831.

| Option | Verdict |
|---|---|
| `FullOnly` in each long test | 260 edits, after which `-run` would skip the very test that it names |
| `go test -p 4` | Tests of real processes fail when two cores are overloaded. Not tried |
| One list, which `TestMain` turns into `-skip` | Chosen. A run with `-run` or `-race` ignores it, so CI runs all that it ran before. The price is that a plain run does not print what it leaves out |

## A test that failed now and then

`TestColdDataLeavesTheDisksOfRestingReplicasOnTime` runs at a tenth of the ages, and allows 13 s. The replicas that apply the log drop a point after 9.5 s. The resting one
copies a checkpoint at most once a second, and takes 10.3 to 11 s. With five clusters on one core and a busy disk it took 13 to 17.8 s. The limit stays, and the test now runs before its package's other clusters start.

## Tests of the port that timed the machine

`TestStalledUploadsGiveUpTheirMemory` got a 503 for its 100,000 lines under the race detector. The upload had got its memory, but the router could not parse it within a write's 3.5 s.
Beside 8 busy loops on 4 cores it failed 2 runs of 2. Other tests of that rig send 50,000 and a million lines.

| Option | Verdict |
|---|---|
| Fill the body with a comment | Mends one test, and leaves the others to chance |
| Run the rig's router on a clock that is 15 times as slow | Chosen: 4 runs of 4 beside the same loops. The port's limits keep to the real clock, and so does the time that a request lies unread. The one test of the deadline keeps the real clock |

`TestStalledLongHeadsGiveUpTheirMemory` sent its good head while the port was still reading the others, which could then take its memory or outwait it. It now waits until they have stalled,
and its good head is as large as theirs.

## CI took 50 minutes

| Part | Before | Cause | Change |
|---|--:|---|---|
| One batch of `role/query`, under the race detector | 1,574 s | `TestABusyBucketIsWaitedFor...` simulates 13 hours in which 100 queries poll every 50 ms. That takes 23 s without the detector | A plain run, and so the detector's, lists 20 meters: 11 s. The job `units` keeps all 100 |
| `server/api`, under the detector | 302 s | Its tests ran one after another | Dealt out: 79 s on 4 cores |
| `trials` | 1,276 s | Batches of 16 neighbours, such as all the scenes at the peak, each with a link of its own | One link, and a process for each test |

Timed one by one, the simulator's 640 tests compute for about 1,900 s with 10 seeds of each kind of trial. The longest are `TestBillsAreExactOrMarked...`, at over 150 s, and
ten others of 40 to 75 s. `role/query` under the detector now computes for about 1,050 s, and its longest test takes two minutes.

The next run took 36 minutes, on 32 cores that it shared with other work at a load of 50 to 200.

| Job | Took | Computed for |
|---|--:|--:|
| `servers`, with a test that hung for 2 minutes | 416 s | 1,725 s |
| `postgres`, `known` and `relays` | 147 s | 181 s |
| `server-races` | 146 s | 356 s |
| `fixed` | 353 s | 578 s |
| Side by side: `units`, `races`, `lint` | 309, 465, 266 s | 5,017 s |
| Beside those: `planted`, `trials` | 809, 1,058 s | 11,618 s |

## A trial with little margin

Seed 4 of `TestSendersCatchUpAfterAStopOfAllNodesAtThePeak` must catch up within 30 s. It took 26 s, and then failed after a change that only altered its schedule. Other seeds take 1 s.
On `995c2db7`, eight other schedules of that seed took 2 to 19 s, against 7 to 19 s for four on the commit that failed. Why that seed is slow was not found, and the test is unchanged.
