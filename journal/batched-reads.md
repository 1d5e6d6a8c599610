# How should a query read pages that are not cached?

## The problem

A small query reads one page from each of a dozen files. At 4 GiB a core most of those pages are not in the page cache, and each then costs its thread
about 29 µs, against 2 when cached. Nearly all of that is notifying the device, sleeping and waking.

## The options

A C program read 4 KiB at random offsets that were not aligned, as a block's pages are, from a file of 540 MB whose cache had just been dropped.
Thread time in µs a read, from one run on a virtual machine with a load of 30 for its 32 cores. Time in interrupts is not counted.

| | 8 at once | 64 at once | 8, cached | Wait for each of 8 |
|---|--:|--:|--:|--:|
| `pread`, one after the other | 30.3 | 30.0 | 2.3 | 80 |
| `fadvise(WILLNEED)` for all, then `pread` | 9.6 | 8.2 | 3.3 | 19 |
| **`preadv2(RWF_NOWAIT)` for all, then `pread` for those that missed** | 11.9 | 8.8 | 3.0 | 19 |
| One `io_submit` with `RWF_NOWAIT`, then `pread` for those that missed | 11.2 | 7.6 | 3.3 | 25 |
| One `io_submit` with `O_DIRECT` | 7.1 | 3.8 | 6.6 | 19 |

## The choice

A read that must not wait still starts the kernel's fetch, so trying all the reads first is enough to have the device work on them together. A cached
page costs one system call, as before. `disk.TryReadAt` is that one call, and `disk.ReadAll` was the two loops. No caller needed that, and it was removed after `bcc16049`.

Direct reads are cheaper still when nothing is cached. But they make a cached page three times dearer, keep nothing for the next query of a busy meter, and need
a second descriptor, aligned buffers and a pool of kernel contexts.

I had expected `io_submit` to be needed, since only it holds back the notice to the device until all the reads are queued. It made no difference.

## In a query

A merge asks each of its cursors to `Prefetch` before it waits for any. A block's scan then tries its index page, and in a second round its data pages.

That had a bug for 26 minutes. When the index page was not cached, the search failed with "not yet", and the walk aimed past its target all the same. The scan then left out rows with no error.
The simulator's files have one level of index, which is always in memory, so no seed met it. It was found only because a planted threshold gives tiny files guides, whose roots are read like any other
index page. `TestAScanThatWasPrefetchedLosesNoRow` now reads a large file that way.

## Long scans

The kernel's read-ahead is off for blocks, and a scan's own was not overlapped: it read 128 KiB, waited, and decoded. No benchmark showed that, since all had their files cached. `depth ask --uncached` did at once.
A scan that reads from end to end, and has missed the cache, now has the kernel fetch up to 1 MiB ahead. A search for silent meters reads on in whole rounds while they lie within six pages of each other.

| One-core stores, seconds | Before | Fetching ahead | And reading on | Cached |
|---|--:|--:|--:|--:|
| `silent`, a million meters in 6 blocks | 0.67, 0.68, 0.70 | 0.29, 0.19, 0.25 | 0.28, 0.27, 0.20 | 0.19, 0.21, 0.20 |
| `silent`, a day of 30,000 in one group | | 0.035 to 0.054 | 0.024 to 0.039 | |
| `top`, a day of 12,000 | 0.48, 0.46, 0.44 | | 0.30, 0.29, 0.34 | 0.31, 0.22, 0.25 |
