# Does every replica build its blocks?

Sealing and the first merge code every point again, and each of three replicas did both. A block depends only on the points of its span, so two of
those three codings were wasted.

- **Each builds its own** (`eceb82c`). Replicas exchange nothing but the log.
- **Followers copy** (`203a05f`). The leader builds levels 0 and 1, and followers fetch the file. A follower that has none after three quarters of a span builds it.

`tools/traffic.sh sealing`: 1 M meters at 800,000 points/s for 75 s, with a late window of 30 s and the servers on 4 CPUs. Three runs each, in turn.

| | Points a CPU-second | Stores, CPU-s | Memory, GiB | Worst window's p99, ms |
|---|--:|--:|--:|--:|
| Each builds its own | 274, 276, 269 k | 190, 188, 190 | 1.1, 1.2, 1.4 | 620, 2,768, 16,644 |
| Followers copy | 289, 279, 311 k | 179, 185, 165 | 0.9, 1.0, 0.9 | 103, 97, 88 |

Copying saves about 5%. Only about half of these runs' points were sealed before the end, so a long run should save more. The comparison is
rough: the first row's runs had busier neighbours on the same disk, and its last two met stalls that hit every cluster there. In the last, 439 points
waited past the short late window and were refused. So the waits say nothing about the design.

Copying stays. Its price is the blocks' bytes on the network, and that replicas no longer code a block independently: a fault in the leader's coding
reaches all three.

Copying by label has since given way to [the catalog](one-catalog.md).
