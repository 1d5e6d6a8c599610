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

A large answer takes two or three more calls to each group, and keeps to small pages while a store needs over 0.4 s for a full one. A link too slow for all the first pages within 2.7 s still fails.

## Tried or considered first

A window for each stream failed about every other time. The stream that was served first doubled its pages, at the others' cost.

The tester of this fix found that a slow cold store passed for a slow link, and shrank the pages until an export crawled. Letting cold pages always grow made a cold export fail on the slow link, as a last tester showed, and ignoring the slow ones made the other crawl again. Now 0.7 s of a cold page is put down to the bucket, and such a page shrinks none (`TestAColdAnswerFinishesOverASlowLinkToo`, `TestASlowColdStoreShrinksNoPages`). With a bucket that takes over 1.1 s for every page, pages do not grow. The same tester showed that 12 stores still failed at 8 Mbit/s, by their first pages. Those of raw readings now share 1 MiB, and that case passes. It has no test in Go.

**Open.** The tester of the last check showed that cold rows still fail at 4 Mbit/s, since their pages grow and never shrink. Letting them shrink took a slow cold store for a slow link. The router cannot tell the two apart
until a page says how long its store took. `test/known/cold-export-over-a-slow-link-fails.py` is expected to fail.
