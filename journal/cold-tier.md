# The cold tier

## The problem

A group's leader moves closed time into a bucket while partitions split, leaders change and queries run. A leader can be
paused at any instruction, and wake after its successor has done a day's work. Its upload may land at any time after that.
Three years of the fleet are about 100 TB, one meter's three years must take tens of reads at 20 ms each, and nothing in
memory may grow with retention.

## One fence instead of several

The first design had intents, aborts, commits, retired lists and a "forget" step, each with its own rule for a stale proposer. The catalog
has one rule instead: an op names the revision that it follows, and does nothing at any other. A commit follows its own intent, so
anything in between, such as a new leader's intent, is the abort. A duplicate proposal is harmless for the same reason.

Two leaders can propose an intent for the same revision, and the loser would take the winner's intent for its own. The name therefore carries a
random number as well, and a leader uploads only if the applied intent has its name.

The price is one upload at a time for each group.

## Deleting without a list of the dead

An object whose revision is at most the catalog's, and which the catalog does not name, can never be named again. So any copy of the catalog
says safely what to delete. The keeper holds a catalog for a grace period, then lists the folder and deletes by it. Merged inputs, expired
segments, failed uploads and a deposed leader's late upload all go this one way, with no replicated state and no clock in the catalog.

That argument had a hole, which I saw only when thinking about `recover`. A group rebuilt from a stale survivor goes *back* to an old
catalog. As its revisions rise again, it would sweep a merged segment that it never heard of, whose inputs are already gone. The
manifest is always put before a sweep, so the bucket knows better: a keeper now lists the manifests before it begins an op, and adopts a
newer one through the log (665e94f).

`TestALeaderPausedAtAnyCallDoesNoHarm` stops a leader before each of its first 219 commits and bucket calls, runs a successor for 50 s, wakes the old one
with a stale catalog, and then audits both the rows and the bucket.

## Objects of bounded size, and a catalog that stays small

The obvious cut is by meter: each object a block of its own, listed in the catalog. At 32 MB an object, the fleet has three
million of them, so the catalog would need a second level with its own cache and its own sweep. I did not build that. A segment is instead *one* block, cut
into objects every 8 MiB of its bytes. The block's index already finds a meter at any size, an upload holds one object in memory, and the catalog has one
entry for each span of time: 50 for a group after three years, whatever the number of meters.

What this gave up: a merge could not resume, because the index is written last.

## Merges that outlast their leaders

That was too much to give up. A ninth of the fleet's month is about 350 GB. A merge reads each input 512 KiB at a time, which at 20 ms a request is
at most 26 MB/s, and then reads its own output back. So it takes many hours, five times as long with `--keep-raw`, and any change of leader or failed request
in that time threw it all away. Meanwhile the group handed nothing over. These are estimates; no test had a merge longer than seconds.

| Option | Why not, or why |
|---|---|
| Save the writer's open pages, and continue the same file | The bytes depend only on the rows, so it would work. But the intent would have to outlive other ops, which ends the one rule of the fence, and the read-back would need a saved position too. Not built |
| Segments of a fixed size | The catalog would grow with the fleet |
| Cut a month by ids into segments about as large as one of its days | Chosen (3b987f0). Each is an ordinary intent, upload, read-back and commit, and the last one swaps the window. The catalog has at most about one entry a day |

A scan opens a window's segments one after another. Opening them all at once, as it does across windows, would have cost a fleet-wide scan a thousand requests for each page.
`TestMergesFinishUnderLeadersThatNeverLast` deposes every leader after seven uploads, and the months still merge while no handover falls behind.

Damage used to be a set in the leader's memory. A new leader forgot it, the scrub would not meet it again for 32 days, and a restored segment stayed out of merges until a restart.
A gauge of that set would have lied in both directions, so the mark is now in the catalog. Against MinIO, with three objects deleted, a merge raised the gauge within
seconds, and it fell to 0 at the first recheck after they were put back.

## Widths

Handing over by the hour and merging into days, then months, would write each row three times, and would read each hot block once for every hour in it. The hot
retention is a minimum, so the tier hands over a whole day when it is a sixth of that retention or less. Each row is then written twice. After three years, 1,079 MB
were live and 1,062 MB of days had been replaced.

For short retentions the widths shrink with them. The first budget for "gone by 260 s" of a 200 s retention was 20 s of segment width and two grace periods.
Queries then needed the tier to lag behind the router's clock, and a whole bucket of lag would have left 4 s spare, or 0.4 s at a tenth of those ages. The
lag became one grace period, and that period 1/32 of the retention.

## Reading

A scan opens all its segments at once and reads their first pages at once, so a meter's three years cost two waits of 20 ms: the
index, then the data. With the indexes cached they cost one.

The first version read one extent at a time, so a list of scattered meters would have cost a wait for each meter in each segment. Reads now go in rounds, up to 16 at once. The
next mistake was a read-ahead of 32 MB from the start. A page of an answer reopens its cursors and uses about 4 MB, and a store allows 256 pages at once.
The read-ahead now starts at 4 MB and doubles to 16, and only 12 scans get that much (2e8e805).

Pooled scans kept their read buffers, so in time each one held the largest that it had ever needed. After 500 random queries, eight at a time, the three stores held 1,244 MB. With
buffers pooled by size they held 857 MB.

## Building three years

The simulator fires every timer, and three years are 200 million pulses of the horizon. But stores and routers read no wall clock at all. They follow cluster time, so
`tools/depth` runs real processes for all of them, and only the single control member runs on a clock that leaps. It needed no hook in the product. Retention may advance only
twice as fast as the monotonic clock, so that clock leaps too, every 40 days, which the cluster takes for a pause.

Four things went wrong.

- The first full-size check failed with points missing and doubled, and replicas disagreed. I had built the folder with one binary and served it with a newer one, and the layout of the hot tier's runs
  had changed in between under the same version number. With one binary, a two-day backlog of sealing and repeated `kill -9`, the check is clean. A format's version must rise even before a release.
- The build needs a late window of 6 hours. That left a third of the last day unsealed, and reading the open window was about 60% of the profile of a 24-hour query. The history now ends 8 hours before the present.
- A later build ended with four times the hot points that it should have had. Sealing had fallen a year behind the leaping clock, and the hot tier was still sealing, one span at a time, data that had long gone cold. A
  replica now only counts such points (eceb82c). A store's folder then shrank from 670 MB to 170 MB in 48 s.
- I guessed that an idle machine would build the full size in 5 minutes. It reached day 762 in 6.5, and the run timed out, so the first full-size latencies came from a busy machine. On 6 cores the build took 21 minutes. A build with 20 meters was no faster,
  so the cost seems to lie in the 5,000 steps and their seals, not in the points.

## Do the tests bite?

I removed seven guards, one at a time: the fence, three conditions of the sweep, adoption, the floor's bound on a handover, and the read-back. Five removals failed a test. The sweep's exemption of the standing intent
and the read-back did not, and each now has a test that does fail.

A test once rolled a bucket back between a sweep's listing and its deletions, and lost restored objects. A sweep now reads
a byte of the newest segment before each deletion. A group that was rebuilt deletes only expired objects for one hot retention,
since what the lost history mirrored may be the last copy of what a stale survivor missed.
