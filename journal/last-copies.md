# What to do with a replica that is in doubt

## The problem

The first release deleted a replica as soon as it distrusted it. That is right for one replica of three, and fatal when the same cause strikes all. Each of these
lost everything or lost points in silence, on real processes:

| Steps | Why |
|---|---|
| One zeroed block near the end of every store's log | The log was the only list of the live files, and each node discarded its own |
| Every disk rolled back 2 s | Each node saw that it was an old copy, and dropped its replicas before any other held them |
| One store rolled back, one away, the third rebooting | The first two elected a leader. Raft then took two different entries of one index for the same |
| `recover` while a group was only cut off | It went on taking points, and was deleted when the cut healed |

## Keeping a copy

| Option | Cost | Built |
|---|---|---|
| Leave the replica in the shared log, stopped | It pins every later segment, at 130 MB/s | No |
| Move its folder, and copy its entries to a file | Up to 1 GB to write for each group, on a disk that may be full. Its successor copies every file again | No |
| **Hard links to its files and to the log's segments** | No time and no room. The log must not reuse a segment meanwhile | Yes |

The links gave one reader for a damaged log and for a copy's log, and no new format. Each record of the log already had a checksum of its own, so damage costs the
records that it touches and not the batch.

## Telling histories apart

Random terms would be simplest, but the library counts them up by one. So a leader's first entry, which the library leaves empty, holds a random id.

We first had the follower send its last committed id, for the leader to judge. By then the follower has taken the leader's first append. The leader now sends its
list, of at most 64 ids, until the follower says that it has compared it. A follower that restarts drops messages until it sees the list, so the leader also sends
it to one that has been silent for two ticks. A steady message carries one id.

## When a loss counts as known

Calling every recovery a loss would break the promise that a group rebuilt from one sound survivor reads as before. So a gap needs a reason: a copy that is
damaged or rolled back, a copy with entries that the group lacks, or a router's echo. Whole copies of half the members prove that nothing is missing, since every
majority shares a member with them. At first nothing else counted, and two cases asked an operator to accept the loss of nothing:

- **Holes.** A log with a hole counts as whole if it has entries of the same term after it, and another log of that leadership has the hole's.
- **A learner.** One seed in 300 found an old disk just as a learner was promoted. The learner had not heard of that, so its copy did not count. But if only one replica is in doubt, every majority had a sound one.

In both, the gap names the copies, and closes once each is salvaged. Some ignorance is real. An entry that is in no log may have held points or only a floor, and a log that is damaged after a group's last
readable entry may have had more. Those stay declared. So does all earlier time of a group that lost its log before its first checkpoint, since no floor was saved.

A gap begins at the floor where the histories part, up to a late window before the damage. The times of the lost points are gone with them.

## No operator where there is nothing to decide

An operator is needed to say that a missing member will not return. If every member is there with a copy, waiting gains nothing, and rebuilding deletes nothing.
So control does it after 3 s. Three stores that also ran control took 25 M points, and then each had one block of its 280 MiB of log zeroed. In that one run, all the points were served
14.4 s after the restart, and called complete after 15.5 s. Restoring reads the whole log twice for each group, which took 0.5 s a group.

## Salvage

Salvage opens the copy's hot tier, replays its log there, and sends what the surplus entries stored through the group's log. Sending the raw entries would be
simpler, but a line that was refused as a conflict would then look like a clash. Points that cannot be added stay in the copy, and the gap shrinks to their times.

At first that was every point below the floor, which left the worst case unmended: a group that goes on from an old copy, or from none, while a store that holds days returns. With a late window of 4 s, 2,012 of 8,896 points stayed missing.
So if a copy has a leftover and over twice as many entries since the parting as its group, control rebuilds the group from that copy, and salvages the shorter history. None was then missing.

### Below the floor

A fork whose last store came back after the late window still lost 2,184 of 25,896 points. The leader now compares each batch with its blocks, and commits the missing points as [layers](layers.md). The edit is void if the
blocks of that time have changed. Salvage no longer holds the floor still.

| The layer travels | |
|---|---|
| As a file that a majority fetches first | A replica that lacks it could lead, and answer without those points after the gap has closed. No one could build it again |
| **As bytes in the edit** | Every replica that applies the edit has it. Its next checkpoint writes the file |

Time between `sealed` and the floor takes neither a write nor a layer, so those points are offered again, for up to 9 minutes at the defaults. At most 256 layers wait for a merge. On real processes, 3 M points of closed time
were back 24 s after their store, with one such merge between two attempts.

**A gap begins at a floor, and these points lie below it.** A group that was rolled back to before a salvage would have lost them in silence. So control widens a gap by those that ended since its floor, and a copy's catalog says how far back to offer.

These stay declared: cold time, a clash, a field that a sealed point lacks, and closed points that a missed scheme gives to another group. Past 67 M missing points salvage stops, and leaves the case to the rebuilding above.
A restore from the bucket may lack added points until their layers are mirrored.

The new retries showed an older fault: once another copy had closed its gap, a copy whose first attempt had failed was never tried again.

## What went wrong

- **A healthy group was rebuilt.** During a repair the view lists four members, and two of them ran. An election of 3 s then looked like a lost majority. Two
  seeds of the simulator met it. The replicas now report who votes.
- **A read outlasted a gap.** It began before the gap was declared and ended after salvage had closed it, so both of its views were clean. Two of 150 ruinous
  seeds met that. Such a read now fails.
- **A router forgot its echo too soon.** It dropped it whenever a gap was declared. Salvage could then close that gap, with the echoed entry in no copy. The view now lists the entries that are settled.
- **A silent store looked up.** `recover` chose a home by the view, half a second before control marked that node down.
- **The log used up a full disk's reserve.** Slightly larger checkpoints tipped a test over. A full disk now ends its segments and takes idle checkpoints every 2 s.
- Reading each place that deletes found two more: a log that had lost its last checkpoint's note had the newer files discarded as strays, and so did a checkpoint that lacked a file.

## A copy that chased checkpoints

A new member copies the leader's checkpoint, and asks for a newer one when a file has gone. With small thresholds the simulator showed a leader replacing its files faster than they could be copied, so the copy never ended.
The leader now holds that checkpoint's files open for the member, until it has not read for 5 s. Open files need no record and no cleaning up after a crash, which links or a pin in the engine would.

## Blocks that only the bucket has

A group that lost every disk took back its cold segments, and left a week of mirrored blocks to be swept. They are now **stranded** in its catalog, and reclaimed like any block: a majority fetches them, and an edit makes them live.
We first meant to adopt them in the edit that resumes the cold tier. One corrupt object would then have stopped every later merge.

A block is reclaimed only where the group has none of its own, since neither can be shown to hold the other. So a stale survivor still lacks the span in which it stopped. The gap stays declared, and the third replica
has nothing to read in a block's place for the moments until it has fetched it.

## A gap that the group itself disproves

A router's echo showed a loss, and the store with the lost history then returned, won an election, and became the heir of a rebuilding. The group now held those entries, but only a copy that is set aside could close
a gap, so reads said `complete:false` until an operator accepted a loss that was none. Control cannot see this in the heir's report, which names only its last reign; I tried that first. So the leader, which has the lineage, now
reports a gap whose entry it has committed.
