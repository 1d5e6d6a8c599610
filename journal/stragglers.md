# A call that misses its phase

## The problem

On separate machines a call to a group took 44 ms at the median, but a request with scattered ids took 145 to 175. Within the store half of the calls took 15 ms, and a tenth took over 45.
A leader with many callers made one entry in each beat, at 15 ms. A call that came at 16 waited until 55. Hosts stall for some milliseconds all the time, and a request waits for the last of 20 or 30 calls, so nearly every request met that wait.

## The method

Hosts differ so much from minute to minute that two runs cannot be compared. So one build held all the rivals, and chose among them by the wall clock, every 10 s. Each figure is the range of a design's four windows.
Those builds are `20b67733` and `db3cafae`.

## Collectors

There were 21 stores and 22 routers of one core, with 0.9 million points a second.

| Design | Request: half, ms | 99% | Call: 90%; 99% | Stores busy | Routers busy |
|---|--:|--:|--:|--:|--:|
| One entry in a beat | 115 to 123 | 292 to 406 | 71; 152 | 29% | 27% |
| **Late calls go at 25 and 35 ms too** | 97 to 108 | 225 to 374 | 49; 107 | 32% | 26% |
| That, and routers send in every beat | 74 to 101 | 193 to 298 | 50; 110 | 32% | 29% |
| That, and leaders hold no call | 82 to 123 | 310 to 494 | 63; 153 | 41% | 29% |

I had expected the last to be the quickest. Its further entries and syncs cost more than the wait that they save.

## Large requests

There were 25 stores and 18 routers, with 2 million points a second. Seven routers lost 15 to 56% of their time.

| Design | Request: half, ms | 99% | Call: 90%; 99% | Stores busy |
|---|--:|--:|--:|--:|
| One entry in a beat | 109 to 195 | 312 to 705 | 89; 217 | 30% |
| **Late calls go at 25 and 35 ms too** | 104 to 144 | 398 to 510 | 74; 178 | 34% |
| That, and calls of over 2 KiB take no relay | 81 to 92 | 316 to 575 | 44; 113 | 40% |
| That, and a relay holds answers for 3 ms and not 12 | 110 to 126 | 517 to 758 | 73; 218 | 35% |

Direct calls are 25 ms quicker, but cost a store 450 more messages a second with only 18 routers, so they were not kept. No design brings the 99th percentile within the gate here. The slow routers make that: their own requests took
700 to 1,060 ms, and their teams' calls 180 to 230 against 120 for the others.
