# A reader's memory is granted before it is taken

**The problem.** Three things on a router stood in for a grant: PromQL's 8 turns, a debt of 32 MiB for each report, and the size that a page was asked to have. Each let [readers pass the router's limit](bugs/readers-take-a-router-past-its-memory.md).

**One purse for each request.** An answer still begins in the share of its size. All else comes from its request's purse: its growth, its inner queries, and PromQL's series.
A purse that finds no room queues for a whole query's memory, and with that in hand never waits again. So one request can always end.

| What grows | How it waits | Why |
|---|---|---|
| A report's cells | Between two tiles, with its mutex released | Cells never move, so other pages can be added meanwhile |
| A page beyond its size | It is let go, and asked for again once there is room | A request says all that its page needs. Kept pages were 1.2 GB of the 200 queries' excess |
| PromQL, its listings and `/federate` | The attempt ends, waits with nothing in hand for four times what it needed, and begins again | Stalled queries would otherwise hold all the room that small ones need |

PromQL of up to a sixteenth of a query's memory has a share of its own, in which nobody waits.

**Options that were not taken.** These were reasoned through, and only the first was run.

- A debt of 1 MiB kept 200 queries within 2 GiB, and refused 197 of them.
- Admission by the number of steps would queue every sparse query of fine steps behind the largest.
- Keeping PromQL's turns for bulk reads bounds the stalled ones, but such a turn is held while a group is dead.
- Counting oversized pages against a query's limit would refuse a long answer by meter, which has up to 128 streams.

**What PromQL holds** is an estimate, since its engine cannot ask: 20 bytes for a loaded sample, twice its room, and twice its labels. Under 24 clients at once with each of ten shapes, a router of 512 MiB peaked at 429.
Each shape that was answered alone was answered 24 times, and a small query beside them took at most 0.2 s.

**What remains.** The request that has a whole query's memory may pass it, since each of its parts has its own limit. That is charged, so others wait for it. A page may pass its size by 128 KiB uncounted.
PromQL counts as getting on while its result is sent, so those behind a stalled client wait until that is cut off. The peaks were measured under `GOMEMLIMIT`, and not under a limit that kills.
