# Splitting consensus

**Problem.** `consensus` had small files and one huge object. `Replica` embedded eleven structs, so any method could touch any of 114
fields, and the package could be tested only by running three nodes. Eight local booleans decided whether the last copy of some points was
removed. The rule for acknowledging, elections and repair all had to change next, in the same files.

| | `d5497f8` | After |
|---|--:|--:|
| `Replica`: methods | 196 | 86 |
| `Replica`: fields, with those of embedded structs; booleans among them | 114; 17 | 46; 4 |
| `Host`: methods | 93 | 68 |
| Lines of `consensus`, without tests | 6,711 | 5,339 |
| Those with four or more terms in a condition | 62 | 38 |
| Lines of `quarantine`, `durable`, `transfer` and `acks` | | 1,313, 499, 466 and 185 |
| Places that create, check and seal a fetched file | 2 | 1 |

The total grew by 1,100 lines, which are mostly imports, the inputs of pure functions, and comments. Fifteen of the 46 fields are parts
with fields of their own, so the state has been divided, and has not shrunk.

## What went where

| Part | Owns | Sees of the replica |
|---|---|---|
| `acks.Queue` | Proposals that wait for an answer | Nothing |
| `durable` | The stored records, the lineage, the names of folders | Nothing |
| `quarantine.Keeper` | Copies, their review and their salvage | The view, whether the disk is full, and the roster's lock |
| `transfer.Fetcher`, `Folder`, `Server` | Copying, which files are damaged or verified, pinned files | Three callbacks, and three methods for serving |
| `peers`, `rounds`, `contender`, `succession`, `election`, `capacity`, `memberSituation` | One decision each | Only their arguments |
| `applier`, `checkpointer`, `copier`, `storage`, `Files` | The state of one job each | All of it, by a pointer |

The last row is the weakest. Those five wait for the disk or the network between steps under the replica's lock, and they read each
other's fields. A lock for each was the alternative. We did not build it: installing a copied checkpoint changes the log, the membership and the
applied index in one step, and a second lock would have split that step.

## How we know that nothing changed

A trial's fingerprint hashes every step of every task and every frame. We ran 24 seeds of each of the seven kinds of trial, on each
commit and on the one that it was built on. `-shard` prints them:

```sh
go test -c ./internal/sim/trial && ./trial.test -shard -first 3000000001 -seeds 24
```

| Commit | Seeds of 168 that differ |
|---|--:|
| acks: take the queue of acknowledgments out of consensus | 0 |
| durable: take the stored records and the lineage out of consensus | 0 |
| quarantine: take the copies that were set aside out of consensus | 0 |
| consensus: delete the gates for clusters of format 1 | 0 |
| consensus: give peers, read rounds, the lead and membership their own types | 0 |
| transfer: take the copying and serving of files out of consensus | 0 |
| consensus: give applying, checkpoints, copying and the log's storage their own types | 0 |
| consensus: check what is assumed of the Raft library | 0 |
| transfer: fetch from the bucket through the one fetcher | 7; this one changes behaviour |
| quarantine: decide what becomes of a copy in one pure function | 0 |
| replication: say what the comments on copying and setting aside mean | 147; 0 with one JSON key put back |

The last row shows how sensitive the check is: one key of one request was renamed. After the eighth commit all 82 planted bugs were
still caught, and the trials with small thresholds passed.

Fingerprints cover only the paths that those seeds take, and few take the rare branches of a copy's review. So we also ran the old
method beside `quarantine.Review` on the 172,032 cases of `TestTheInvariantsHoldInEveryCase`. They agreed on every verdict.

## Decisions

**A package below the others.** Setting aside needs checkpoints, lineages and notes, and so does `consensus`. Either `quarantine` took
them as opaque values behind a dozen callbacks, or they moved down. They moved, to `durable`, which also gathers the stored formats in one place.

**A source sends a whole file.** Ranged reads would let one file come from several sources. But a peer is paced by chunks of 1 MiB and a
pause, and a bucket by objects of 8 MiB inside a scheduled job, and the hash needs the bytes in order anyway. So `Source.Send` streams at its own pace,
and `Fetcher` does what is common: the temporary file, the guards for room and for stopping, the hash, and the next source. A checkpoint has many
files, so copying from several sources at once belongs in `Folder.Complete`, a file to each. Two things stand in the way:

- A temporary file is named by its label, so two fetches at once need distinct labels.
- `Terms` counts the bytes taken by value, and would have to share that count.

Mending still tries one peer for all files before the next. Giving `Fetch` all the peers would wait out a dead one for each file.

`borrower` in `role/store` remains, since it also reads blocks where they are. Its downloads go through the fetcher like the others.

**Who leads stays in `consensus`.** `contender.decide` is pure, but its input has the standings that the wire format and `duty.go` share.
A package of its own would have exported those for one function.

**Checks of the Raft library panic.** An entry sent without its data would make a follower differ in silence, so ending the node is the
lesser harm. No check fired in any trial. That `Entries` may return nothing for a follower needs no check, since the library then only waits.

## What we got wrong

- We expected the gates to be dead code. The package's own tests build views of format 0, and one of them passed only because a replica of that
  format never stands aside at an impasse. It now also requires the file in the copy.
- The bucket's error for a full disk was `ENOSPC`, which the store turns into advice, and the peers' was not. With one fetcher that advice would
  have been lost, so `transfer.ErrNoRoom` wraps `ENOSPC`.
