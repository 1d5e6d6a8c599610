# Reads beside many edited meters

Hiding was first built in one way for everything: whatever meets an edited meter reads that meter again by itself. That is right with any hint, and costs nothing with few edits. A utility erases thousands of
customers, though, and a cold segment may wait 32 days for its purge. All times here are single runs on a busy machine, so the counts say more.

## Cold scans

`TestUnpurgedMetersCostNoRequestsOfTheirOwn` has 10,000 meters, of which 2,000 have some of their time erased. For these figures each request also slept 20 ms.

| Read | No deletes | A look-up for each meter | Now |
|---|--:|--:|--:|
| Buckets, or the newest | 40 requests, 0.45 s | 5,426, 84 s | 40, 0.49 s |
| Raw points | 40, 0.8 s | 5,426, 85 s | 40, 0.8 s |
| By meter and step | 40, 0.46 s | 5,426, 83 s | 60, 0.41 s |
| A sum | 40, 0.05 s | 679, 1.0 s | 80, 0.15 s |

A scan now drops the hidden rows as they pass. Two hints stand in the way of that.

- With steps, a row may add up hidden and visible buckets. Cutting the steps at every erasure's bounds would take the coarse cells from all meters. So the erased meters alone get such steps, in one more scan that lists them.
- The newest stored row may be hidden. Only such a meter is still read again, in turn. Thousands of those in one query of cold time would be as slow as before.

Running the look-ups 32 at a time was not built. By arithmetic it would still have taken 3 s, and all the requests.

The first version dropped a meter whose erasure lay in the same segment but outside the query's time. The directed tests passed. A random test of all hints against a plain filter found it at once.

## Hot sums

`BenchmarkReadsUnderErasures` has 100,000 meters for two and a half hours. The open window was summed once for each range between erased meters, which parsed a run's page again and made a new bitmap of
the memtable each time. It now takes all ranges in one pass.

| Erased meters | 0 | 100 | 1,000 | 5,000 |
|---|--:|--:|--:|--:|
| Before, ms | 25 | 71 | 274 | 921 |
| With the mask, ms | 23 | 36 | 100 | 246 |

I had expected the mask to remove the cost. It leaves 45 us for each erased meter. The window is now a sixth of the profile. Subtracting the meters from the blocks' totals is a third, and reading them for their visible rows nearly half.

A catalog joins claims beyond 4,096, so after a correction of most of a fleet a sum scanned all meters over all its time. The corrected time is now added up apart. With one hour of the two and a half claimed,
that took 1,065 ms down to 419. The rest of the time costs nothing more, however long it is. Two wide corrections that lie days apart still cost a scan of the days between, and one core does most of it.
