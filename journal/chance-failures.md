# Why did tests fail by chance?

`.ci/run` passed on f6cdc6b4, and then failed on the same commit in two tests. Of the 15 runs before it, nine had been red, most of them on a machine
with a load of 100 or more. This entry has each cause, and how it was shown.

## The simulator was not deterministic

`TestASeedReplaysExactly` failed. Twenty processes that each ran seeds 1 to 6 all agreed, so the first try showed nothing. A list of every `range` over a map
in simulated code (120 of them) showed nothing either. My guesses were map order and the contents of a `sync.Pool`, and both were wrong.

Seed 3, run alone, then differed in 1 of 12 runs. A build that logged every frame put the first difference in one entry of a group's log, which was 89 bytes longer. A leader leaves
a resent parcel out of its log if it remembers the parcel's digest. The digest has a random seed, so that no writer can forge a collision, and it also chose the bucket of four.
So which parcel a full bucket forgot differed between processes. No answer depends on that, but the rest of the run does. Any sweep could therefore meet a course
that nobody had run.

|Option|Cost|
|---|---|
|Seed the digest from the runtime|`maphash` takes no chosen seed, and xxhash has collisions that hold under any seed|
|Forget strictly in order of age|A map and a ring, at several times the memory|
|**Choose the bucket by a second, fixed hash**|One more pass of xxhash over a parcel. It was not timed by itself|

To check, each seed runs once among five others in a process, and once alone with `GOMEMLIMIT=60MiB`, which empties the pools far more often. The fingerprints must agree.
After the fix they did for 216 seeds, 12 of each of the 18 kinds of trial.

## Faults came before the cluster had its witnesses

`TestARouterThatCannotBeSureRefuses` kills control and one store, which groups survive only if the router is their witness. It waited for that with `awaitStates("up", "r1")`.
The failed run's log has r1 joining at 35.366, and only two of six groups with r1 as a witness when the nodes died. The groups then waited, as the promises say they must. There were two causes:

- A router is ready before control lists it, and `awaitStates` passed at once for a name that was not listed.
- Status said `settled` too early, which was a bug of the product. A leader reported that it had its witnesses, but those were the ones in its own older view. A report now lists them.
  `TestAClusterIsSettledOnlyOnceItsGroupsHaveTheirNewWitness` fails without that.

`localtest.Start` now returns a new cluster only once every node is listed as up and the cluster is settled, which covers all tests. The unexplained failure of
`TestAMajorityThatForgets...` was the same: its log shows the restored stores taking r1 as a witness a second time, so their disks had been copied before the first.

## A hole in every log

`TestDamageNearTheEndOfEveryLog...` failed 4 times in about 260 runs, each time on a slow disk. No point was missing, but the known loss never closed. It had two causes:

- The log makes its next segment's file ahead of time. `wal.Sift` saw that file, and concluded that the segment before it had lost its end. A slow disk widens that moment, and a busy log is in it
  for a quarter of the time. `Sift` now knows an unused segment, as `Open` did. This was found by reading, after a failed run had shown three copies that were not whole though all holes were filled.
- A leader with a slow disk hands over. A hole before a change of leader could hide replaced entries, so the copies cannot prove that they are whole. The same scenario in the simulator, with syncs of up to 800 ms, kept its loss in 32 of 315 seeds,
  some with the very log lines of the real failures. The product errs on the safe side here, and was left so. The test now writes until it has done so under one leader.

Sleeping up to 25 s before the writes, cutting off the end of the leader's log, and running on one core all failed to reproduce it.

## Tests that needed a quick machine

|Test|Cause|Change|
|---|---|---|
|`TestWhatStoresSiftOutChangesNoAnswer`|A store gives up a page by the real clock. 1,500 plain reruns had passed, and so did 30 subtests at once on one core. Freezing the process for 0.8 s in every 0.9 failed the same call within a minute|Tests of answers use a clock that runs 30 times as slowly|
|`TestARefusedBodyStoresNothing`|By the code, a write's own decompression counted as waiting, so an idle router could refuse a 32 MB body as overloaded|It no longer counts|
|The runaway meter|Its sender waited for each answer and skipped ticks, so its load was not steady under stalls. This was not reproduced: 5 of 5 runs passed at a load of 170|It sends on schedule|
|Imports|Dates were computed anew at each use, so midnight would have moved them|The day is read once. With `time.Now` shifted so that midnight came 8 s into each package, the tests of real processes passed|
|Buckets, zeros, summaries, `init`|Set-ups had a minute for 24 segments, 2 s to write, or 2 s for a process to listen|They wait for their conditions|

## CI in two phases

Clusters refuse work on an overloaded machine, as they should. `nice` did not protect them: it does not act across sessions, nor on the disk. So the jobs that run by the real clock
now run first, one job and four packages at a time, after everything is compiled. The jobs that only compute follow, together. That about doubles the time, of which CI has plenty.

## A planted bug that only the watchdog caught

The job `planted` took over ten minutes. With the bug "follow a leader of another history", a leader and a follower reject each other's entries for ever, and the trial ended only at the
watchdog's ten minutes of real time. A limit on the simulator's steps did not help: the storm took as few as 5,000 steps in a simulated second, since one frame holds many messages.
Aiming the trials at forked histories only made the storm more common, in 7 seeds of 12. A trial now fails once its nodes have sent 1 GB. Seventy sound trials sent a median of 22 MB,
and at most 73. At half that limit, two storms were caught in 5 and 8 s.

## A stand-in that could count only so many calls

`TestQueriesOfTheFleetLeaveTurnsForSmallOnes` once hung until its queries timed out. Its held group noted each call in a channel of 100 places, which the test had stopped reading.
When 24 queries are released at once, the store may be full, and they ask again. Of 300 runs with 32 threads, 16 had such repeats, and 6 had more calls than the channel took. The group now notes calls only while it is held.
