# Commands refuse where they guessed

**Problem.** Six known issues, and two findings about the bucket, had one cause. A command lacked proof, inferred an answer from a clock, a rank or a listing, and acted for good.

| The guess | What it cost |
|---|---|
| A source that takes no loan will stay still | The old cluster expired or pruned what the restored one had yet to copy |
| A loan is dead after 30 hours, by the borrower's clock | A longer outage lost history, and a drill with fast clocks pinned objects for years |
| A cold store has all that its cluster took | A read called 28 of 30 points complete |
| Whatever the cold URL leads to during `init` is the cluster's | An empty bucket was marked and given segments |
| A bucket that lists no owner is free | Two sites could both take it |
| The backup or history that ranks last is the one that is wanted | An older backup was restored, and `recover` took up a drill |
| A listing of versions that fails shows that there are none | `Purge` reported success |

## Loans

`restore` writes a loan into every folder that it will read, before the cluster has groups, or needs `--without-loan`. Nothing renews or dates it. That removed
the watch for a source that stirs, and `successor.go`, which cut a borrowed window out of whatever the source had merged it into.

| Name the loan for | Result |
|---|---|
| A random number of each run | A repeated command leaves a second loan that no cluster knows |
| A hash of the new cold URL | Two drills with the same loopback URL would release each other's |
| The new cluster's id | Chosen. It needed one more call, since the id used to appear only with the first `init` request |

My first plan let a group's leader release the loan once it had all itself. A follower that still borrows would then be the last copy after one lost disk. So control waits for every member.

The word `for` stands where the date was. The last release reads a name with no number there as a loan that never lapses, and a restore from its bucket is the likeliest time for it to run again.

**Cost.** A discarded drill pins its objects until someone runs `wattshed loans --abandon`. `restore`, `backup` and status each print that command.

## The cut-off

Each group's loss runs from the end of its copies until the new cluster forms. An end one beat after the last manifest would be narrower, but a cluster that could not reach its bucket runs on
for any time. A group with no manifest at all is lost from its beginning, since nothing shows that it was idle.

A standing loss stops a group from going cold, in case salvage brings points back. Nothing can bring these back, and an operator who had not accepted the loss would have filled the disks
in a week. So this kind holds nothing up. I first took its end from control's horizon while holding the lock that guards that, and hung every such restore.

## The claim and the mark

The claim is one key, written with `If-None-Match: *`. Amazon documents 412 for an object that exists, and 409 for a race, which is to be retried; callers here retry any answer that is not final.
Eight writers raced 20 times on MinIO and on `cold-store`, and exactly one won each time. No hosted service was tried. One that answers 501 is refused by name. One that ignores the
header is not detected, and only the read that follows the write narrows its race.

Recording "marked" would have stopped the repeats of `init`. The nonce is for the request whose answer was lost: two buckets then have a mark, and only one was recorded.
It is in the mark's content and not its name, so that an empty object still lets an operator go on with a new bucket. Stores still mark for a cluster that was upgraded with no mark recorded,
since the first release wrote none.

`Purge` now passes only after a listing, or after the service has said that it has no versions at all. Trusting a put that came back with no version would have spared keys that lack
`s3:ListBucketVersions`, but a bucket whose versioning was suspended may answer so too.

## Two histories

A rebuilt group used to take the history that outlasted the others, and none if that was close. The first is wrong when the drill ran last, and the second gave up points with no word.
It now waits for `wattshed histories`. The choice goes to the group's leader, and becomes durable as the edit that takes the history up, so control stores nothing.

An incarnation number in the manifests does not tell the two apart. A drill on copied disks at the same addresses has the same one, and runs no command that would raise it.

`restore` passes over a history at the same addresses only if the chosen one's log holds its last entry, or it stored none. Otherwise it names an `--as-of` for each. The same goes for two backups whose
order and times disagree. At first that also refused after the clocks went back between two backups that did see each other, which a test of the simulator caught. A part now lists the later-dated records that it saw.

**What is left.** A drill that starts from the very last state of the original leaves one history, and nothing can show where the original ended.
