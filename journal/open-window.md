# The open window: in memory, or sorted runs on disk

## The problem

For 15 minutes a point may come late or come again, and each replica must say exactly whether it is new, a repeat or a
conflict. The whole fleet's window is 2.4 billion points and more in a heatwave, three times over. To carry the fleet in
32 GiB, a replica may spend about 150 B on a meter, and a meter has 60 to 240 points that are not sealed yet.

## What was built

- A **table** of the meters holds each one's id, its newest time, and 192 bits that say which 4.7 s slots of the
  window have a point. A point that is newer than the newest, or falls in an empty slot, is new. Only the others are looked up.
  The table is a hint that can err one way only, so outcomes never depend on when a flush happened.
- New points go into a **memtable**, at about 14 B each. Every 45 s a checkpoint writes it as a **run**, sorted by id.
- A run has about 3 points of a meter, so an id would be most of its bytes. It names meters by rank in a **roster**, a file of
  ids that many runs share. New meters go into a second, small roster until they are a sixteenth of the table.
- Late points get a run of their own, with a filter. Otherwise every run would span ten minutes, and every seal and
  look-up would read all of them.
- Nothing in the table reaches the disk. After a restart it is learnt again from the runs, newest time first, and until then
  `Apply` looks up the points that it cannot vouch for. So `Open` took 6 to 9 ms for 1 M meters, and learning 3.8 s.
- When an eighth of the meters have left, a new table takes over the others, and the old one is unmapped whole.

Later entries change [the memtable](memtable.md), and the rules for [rosters, learning and new tables](meter-table.md).

## Both ways, measured

The rival (b064a43, removed in the next commit to `internal/hot`) keeps the same memtables until their time is sealed, and writes
no runs. It flatters memory in one way: a real one would also have to keep 20 minutes of log, and replay it at each start.

```
go test ./internal/hot -run xx -bench 'Life/scattered$' -benchtime 1x -meters 1000000 -length 21m [-in-memory]
```

One engine; 19-byte ids in a new random order each time; a quarter of the meters report every 5 s; 1.5% of points are up to
10 minutes late; 0.5% of batches are replayed. Thread time, medians of three, on an otherwise quiet 32-core AMD EPYC
virtual machine with eight such runs side by side.

| | Runs on disk | In memory |
|---|--:|--:|
| Apply, ns a point | 209 | 289 |
| Flush | 131 | 2 |
| Seal | 137 | 347 |
| Peak memory, B a meter | 158 | 1,971 |
| Peak disk, B a meter | 345 | 66 |
| One meter, all 21 minutes, µs | 115 | 66 |

I expected memory to win on processor time, since it skips a coding and a decoding. It lost: sealing then follows
chains through a gigabyte of entries, where the other way reads sorted pages, and its memory is always fresh. A rival with
compressed streams for each meter would be smaller than this one, but the runs themselves, if kept in memory, show the limit:
158 + 345 B a meter is 60 GB for the fleet's three replicas. Runs on disk stay. They cost a slower read, and a
disk read where the page cache is short.

The 158 B is one engine just before its flush. A store's engines flush in turn: with 6 M meters in six engines and the same
heatwave, a store reported 124 B a meter.

## Other traffic

The same command and machine, at cf64e3e. The three runs of one row differ by up to a half.

| Shape | Apply, ns | Flush, ns | Seal, ns | Memory, B a meter | Disk, B a meter | Sealed, B a point | One meter, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| scattered | 192 | 121 | 156 | 158 | 347 | 2.2 | 152 |
| in-order | 115 | 123 | 135 | 163 | 348 | 2.2 | 110 |
| short-ids (10 B) | 181 | 122 | 133 | 151 | 343 | 1.9 | 105 |
| long-ids (96 B) | 204 | 124 | 147 | 239 | 349 | 2.2 | 162 |
| jitter (40 ms) | 186 | 122 | 185 | 158 | 491 | 3.2 | 173 |
| old-replays (5 min) | 202 | 120 | 129 | 158 | 348 | 2.2 | 132 |
| floats | 197 | 156 | 171 | 246 | 2,331 | 12.5 | 143 |

The worst row is values that are not short decimals: a run keeps all 8 bytes of each. The slowest batch of 5,000 points took 45
to 70 ms in most runs, which is what looking up a whole replayed batch on disk costs.

With 400 meters for 7 days (`-meters 400 -length 168h`, files in memory, a busy machine), merged blocks took 1.24 B a point,
one meter's week was read in 0.84 ms, and `Open` took 1.2 ms. These values are calmer than those of `wattshed bench`.

[What a point costs](hot-path.md) follows the processor time.
