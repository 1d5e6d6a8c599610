# Who should make the sheets?

## The problem

[Records](records.md) took 49 B a point from a router to a leader, where the release before had sent 11 to 18. On loopback that cost about 45 ns of a point's 780. Between virtual machines a megabyte had cost
about 8 ms of processor time, so there it came to some 400 ns. The leader then turned the records into [sheets](words.md) of 9 to 17 B.

## The options

| Option | Verdict |
|---|---|
| A third coding, for this hop only | Not built. It adds two stages |
| Routers keep the leaders' numbers, and send no ids | Not built. Each router needs 30 B a meter, and of sixty routers each knows about a third of the meters that it meets |
| Sheets for each request and group | Not built. A collector with scattered ids has about 6 points for a group, and a sheet costs about as much as ten |
| **Routers make the sheets. Small parcels share them** | Kept |

A leader still trusts no router. It unpacks the times, partitions and ids, checks them, and holds each column's range against the limits of a value. Then it copies the sheet's bytes into the log, with its numbers before them.
It codes a sheet again only if it has to leave some of its points out.

A parcel of 64 points or more is packed as soon as its request has been parsed, while it is in the processor's cache. It then waits for the beat in a third of the memory. A resent one has the same bytes, so its digest is that of 9 to 17 B a point.
A small parcel's digest is taken from its unpacked points.

## Measured

`wattshed bench --batch 5000 --meters 3600000 --interval 1500ms --late-window 90s --max-delay 60s --queries 0 --scattered`, with the servers on three CPUs of a busy machine. One run each, from second 50 to 80, with clean audits.

| For each point | Records | Sheets |
|---|--:|--:|
| Processor time of all servers, ns | 780 | 705 |
| Bytes read, from sockets and files | 144 | 98 |
| The leader's work on a call, ns | 85 | 54 |
| The router's work, ns | 179 | 189 |
| p99 wait, ms | 358 | 118 |

The work of coding has only moved. What is saved is the bytes, and checking records. On separate machines, the p99 of regional traffic fell from about 205 ms to 126.

## What went wrong

- The first digest of a small parcel made its records again. That took 56 ns a point of collectors' traffic. It now takes the columns' integers as they are, and so misses a resent parcel whose new neighbours have more decimals. That costs only look-ups.
- A relay unpacks sheets into records and packs them again. That was not timed.
