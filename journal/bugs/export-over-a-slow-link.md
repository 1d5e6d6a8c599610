# A large answer always failed over a slow link from the stores

**Found by** the fixer of the edges, while rerunning another case, a model.

## How it showed

With what the stores send limited to 8 Mbit/s, an export of 600,000 rows failed after 9 s with "did not answer within", though nothing was down.

## Cause

Each group sent a page of 1 MiB at once. Together they took longer than one attempt of a call, so each was asked for again, and the repeats queued behind them.

## Fix

An answer's pages stay at the size of the first, 192 KiB at most, and double only while all take under 0.4 s. They halve if a full one takes over 0.8 s.

## Tests

`TestALargeAnswerFinishesOverASlowLinkFromTheStores` in `internal/role/query` fails without the fix.

## Cost

A large answer takes two or three more calls to each group, and keeps to small pages while a store needs over 0.4 s for a full one.

## Tried or considered first

A window for each stream failed about every other time. The stream that was served first doubled its pages, at the others' cost.

The tester of this fix found that a slow cold store passed for a slow link, and shrank the pages until an export crawled. Letting cold pages always grow made a cold export fail on the slow link, as a last tester showed, and ignoring the slow ones made the other crawl again. Now 0.7 s of a cold page is put down to the bucket, and such a page shrinks none (`TestAColdAnswerFinishesOverASlowLinkToo`, `TestASlowColdStoreShrinksNoPages`). With a bucket that takes over 1.1 s for every page, pages do not grow. The same tester showed that 12 stores still failed at 8 Mbit/s, by their first pages. Those of raw readings now share 1 MiB, and that case passes. It has no test in Go.

The tester of the last check showed that cold rows still failed at 4 Mbit/s, since their pages grow and never shrink. Letting them shrink took a slow cold store for a slow link.

## The wait ends on silence

No size of page was the cause. An attempt was given up while its page was on the way. Now a link adds up the time in which frames are arriving on it, and that time does not count against a query's call (`rpc/tcp/transit.go`).
A frame that brings no byte for 3 s stops counting. Counting any traffic as progress was not taken, since other answers on a quick link would then keep a hung call waiting.

`TestAQueryWaitsForAsLongAsPagesKeepArriving` in `internal/seam/rpc/tcp` fails without it, and `TestAQueryEndsWhenItsLinkIsSilentOrHasTimeToSpare` guards the other side.

A store that stops within a page is left up to 3 s later. A call can now outlast its query, so every page is fetched on a task of its own, which adds a handover to a read of one group (not timed). The window stays, to keep small reads quick beside a large one.
A call that fails after such progress is made again (`TestAPageThatBreaksOffAfterLongProgressIsAskedForAgain` in `internal/role/query`).

The case then passed at 4 and at 2 Mbit/s, and failed at 1 Mbit/s for six stores. Sampling the sockets each second showed why. The shared queue grows to 4 or 5 s, and each store gets through in bursts of 64 KiB, up to 10 s apart, which is beyond the 3 s that count as arriving.
Attempts are then repeated, and a socket comes to hold over two pages.

## A full link is told from a slow bucket

A node now adds up the time in which frames that take over 0.5 s are arriving from any peer. A cold page that took long meanwhile shrinks the next, as a hot one does. No wait has changed.
`TestColdPagesShrinkOnALinkThatIsFull` in `internal/role/query` fails without it, and `TestOnlyFramesThatArriveSlowlyShowCongestion` in `internal/seam/rpc/tcp` covers the count. It costs a look at the clock for each read of a bulk frame.

Each run of the case makes up to three tries, and a whole answer takes about 90 s at 1 Mbit/s.

| Version | Runs at 1 Mbit/s that passed on the first try | Within three | Outcome |
|---|--:|--:|---|
| Before | 0 of 1 | 0 | |
| Cold pages shrink | 3 of 4 | 4 | Kept |
| A call that breaks off is made again for the smallest page | 0 of 3 | 1 | Dropped |
| Both | 4 of 4 | 4 | Dropped: too few runs to show a gain, and it fails at 0.5 Mbit/s too |
| Both, and other peers' slow frames stop a call's clock for up to 30 s | 1 of 1 | 1 | Dropped in review: beside a slow export, any read would wait 30 s more for a paused leader, and minutes for a dead group |

**Open.** At 0.5 Mbit/s the queue still outlasts an attempt, and a store that gets no share passes for silent. Only the last version passed there, on its third try.
`test/known/cold-export-over-a-slow-link-fails.py` now has that rate, and is expected to fail.
