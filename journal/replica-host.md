# Hosting the Raft groups

## The problem

A store takes 130 MB/s of log at the fleet's peak, holds up to hundreds of gigabytes for each group, and may come back on an
empty, old or damaged disk. The library's examples assume a log that fits in memory and snapshots that fit in a message.

## Decisions

**No Raft goroutine.** Whoever brings a message, a proposal or a finished sync takes the replica's lock and steps it. On a small
node a wake-up costs as much as hundreds of points. The alternative, one loop for each node, adds two hops to each entry. We did
not build it.

**The state machine reads the log itself.** A minute of log is 7 GB at the peak, so entries cannot stay in memory until the
checkpoint. The library insists on loading every committed entry to hand it over, which after a restart would read all of that under
the lock. Our storage gives it hollow entries for that purpose. The applying task reads the real ones at its own pace. That also
made every kind of trouble one path: close the machine, fix its files, open it at the checkpoint, and replay.

**Followers hear of commits late.** The library announces each new commit index with an empty append, which is answered. That is
two of the four messages that an entry costs for each follower. We drop them; the next append or heartbeat carries the index. A
change of commit index alone is not synced either, but it must go with the next entries, or a restart could find two changes of
membership that both look uncommitted.

**Files are named by their content.** We first planned pinned snapshots with a manifest, hard links and expiry. With content names
the source pins nothing. If a file vanishes in mid-copy, the receiver asks for the newer checkpoint and fetches the difference.
Resuming, mending one file, scrubbing and reusing the files of a rolled-back disk all fell out of the same few lines.

**A new stream id discards a log.** Installing a snapshot has to drop the old entries and record the checkpoint in one step. We
tried three orderings of "reset record" and "checkpoint record" on paper, and each had a crash point that kept a stale suffix or
lost an acknowledged one. Tagging entries with a stream id that lives in the checkpoint's own note has none.

**Marks need a nonce.** Comparing (boot count, log position) is not enough: an old copy that starts has a higher boot count than
the real disk ever reached. A disk therefore remembers where each boot ended, by a random nonce, and a witness's mark must fall
within one of them.

**Replica ids are random**, not counted. A counter would repeat ids after control is rebuilt from a store's copy of the view.

## Wrong guesses

- *Promote the replacement, then remove the dead voter.* That passes through four voters of which one is dead, and losing the
  newcomer then leaves two of four for good. The simulator found it. A dead voter now leaves first.
- *Callers can each search for a leader.* With two silent members, every call spent its whole timeout on the same two. The search
  is now shared between calls.
- *The library's `IsLocalMsg` is safe on any input.* It indexes an array with the message type. The frame fuzzer crashed it within
  15 s; the decoder now has its own list.
- *The planner would refill a recovered group.* It only replaced members, so a group of one stayed a group of one while new groups
  were made around it. The scenario test on real processes caught it.

## Left as it is

Damage in the middle of the write-ahead log [sets aside](last-copies.md) all of the node's replicas, though their sealed files are reused. Mending single
entries from peers would need the log to tell which were acknowledged.
