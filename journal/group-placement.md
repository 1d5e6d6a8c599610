# Replica groups: how many, and on which stores

## A few long-lived groups, or one for each partition

A group for each partition is the usual design, and the simpler to balance: move a partition's replicas and its load follows. But our partitions
end at every cutover, so each split would need an election before its threshold, and the cost of consensus would follow the number of partitions.
We guessed that this cost matters, and measured it by raising `minGroups` until scheme 1 dealt one partition to each group (`64cff0a` has 1,998).

Three stores, 2 M meters for 45 s with a heatwave (200,000 points/s at the peak), one run each:

```sh
wattshed bench --meters 2000000 --duration 45s --partitions N --autopilot=false --queries 10 --audit-share 0.05 [--scattered]
```

| Ids | Partitions | Groups | Points a CPU-second | Memory a meter | p99 wait |
|---|---|---|---|---|---|
| regional | 240 | 6 | 255 k | 638 B | 64 ms |
| regional | 240 | 240 | 180 k | 1,132 B | 57 ms |
| regional | 1,998 | 6 | 206 k and 237 k | 655 B | 60 ms |
| regional | 1,998 | 1,998 | 50 k | 1,659 B | 44 ms |
| scattered | 240 | 3 | 261 k | 599 B | 80 ms |
| scattered | 240 | 6 | 231 k | 670 B | 97 ms |
| scattered | 240 | 24 | 180 k | 986 B | 188 ms |
| scattered | 240 | 240 | 67 k | 1,373 B | 232 ms |
| scattered | 1,998 | 6 | 172 k | 688 B | 72 ms |
| scattered | 1,998 | 1,998 | 30 k | 2,067 B | 10,257 ms, with refusals |

The machine was busy with other work, so the waits say little, and the repeated row shows how far the CPU figure moves. The ranking is far outside that.
At the fleet's 2,000 partitions a group for each costs 4 to 6 times the CPU and 2.5 to 3 times the memory. Scattered ids suffer most, since a batch
of 5,000 points becomes 1,998 log entries of two or three points. That is before any cutover, so the elections are not even counted.

Three groups were cheaper still than six, by about as much as the runs vary. We kept six, because one task applies each group, and three
would cap a store at three cores of applying. That ceiling was not measured.

The price of few groups is that a split helps only if a child lands on another group, and that a group's stores cannot be chosen for one
range alone. [The autopilot](autopilot.md) is shaped by that.

## Which stores

A message costs as much as hundreds of points, and groups that share a pair of nodes share their frames. So a store should have few peers. Random
placement, with 3 groups a store, would give nearly every store 6. The planner picks each member by the emptiest zone, then the fewest groups, then the next
name in turn, which needs no special case for the first groups, a new store or a repair.

| Stores | Groups | Groups a store | Peers a store | With three zones: groups | Groups a store | Peers |
|---|---|---|---|---|---|---|
| 3 | 6 | 6 | 2 | 6 | 6 | 2 |
| 4 | 8 | 6 | 3 | 12 | 6 to 12 | 2 to 3 |
| 7 | 7 | 3 | 4 | 9 | 3 to 5 | 2 to 4 |
| 12 | 12 | 3 | 2 | 12 | 3 | 4 |
| 200 | 200 | 3 | 4 | 201 | 3 to 4 | 3 to 5 |
| 1,000 | 1,000 | 3 | 4 | 1,002 | 3 to 4 | 2 to 4 |

We expected a ring, and it is one unless there are no zones and 3 divides the number of stores. Then the turns close on themselves, and the stores
fall into separate triples that each hold three groups. That has the fewest peers, so we left it.

## A new store

Moving replicas to a new store would copy hundreds of gigabytes before it did any work. Making new groups copies nothing, and took 7 s on real
processes. It needs three of them: with one, the two partners would have to give up all their other load for the newcomer to reach its share.

Triples then bit back. With 9 stores and a tenth, the busiest stayed at 1.18 times the mean in every run. Three stores that hold the same groups
always carry the same load, apart from what new groups add. The newcomer's six partners were simply the next six names, and when those straddled a
triple, two of its stores got a new group and the third did not. No assignment of ranges can even that out. The model had missed it because there the new
name sorted last, while `s10` sorts second. Ties now go to a store whose peers have more groups than it has, and the busiest is at 1.02.

Groups never end, so replacing machines one by one would add three each time. Past four groups a store, a newcomer takes over replicas instead.

## Repair

- A store that was still *leaving* a group had the fewest groups, so it was the best recruit if its replacement died, and was refused on every call
  because a disk holds one replica of a group. Found by reading, confirmed by a test, and fixed in `ee114d6`.
- Evening out leaders by single handovers can stall on a ring, where counts of 2, 1, 1, 0 need three handovers of which none helps alone. The planner searches for the shortest such chain.
- When over a quarter of the stores go at once, repair waits ten times as long. A zone that is cut off for two minutes would otherwise start copying
  a third of all data into the zones that are carrying its load. This is a judgement, not a measurement.
