# Benchmarks: reading

```sh
go test ./internal/role/query -run '^$' -bench Endpoints -benchtime 700ms
```

The command starts three stores and a router as real processes, and times one request at a time to the last byte. It takes about three
minutes. All data is hot and lies in one replica group; [the depth benchmark](depth.md) times the cold tier.

- **week**: one meter, 7 days at 15 s, in sealed blocks;
- **feeder**: 1,000 meters, 24 hours at 15 s (5.76 million points), in sealed blocks;
- **floats**: 100 meters, 24 hours, with values of about 17 digits (576,000 points), in sealed blocks;
- **city**: 100,000 meters, 5 minutes at 15 s (2 million points), in the open window.

The figures are medians in milliseconds, from one run at commit f0e7012. The cluster and the client had 6 virtual cores of a 32-core AMD EPYC to themselves, while other
work used the rest. The slowest calls ran only once or twice. "Go client" parses every row. "Table" and "Parquet" run `wattshed query`, which takes over 10 ms to start.
PromQL asks the nearest question about one field.

| Question | Data | JSON answer | JSON | CSV | Go client | Table | Parquet | PromQL |
|---|---|---|---|---|---|---|---|---|
| Readings | One meter, 30 minutes | 13 kB | 0.9 | 0.9 | 0.9 | 16 | 27 | 1.1 |
| | week | 4.2 MB | 8.9 | 8.2 | 14 | 62 | 89 | 19 |
| | floats | 84 MB | 226 | 224 | 363 | 776 | 550 | |
| | city | 207 MB | 282 | 298 | 434 | 1,489 | 1,066 | |
| Aggregate | week, by local day (PromQL: by 10 minutes) | 2 kB | 1.4 | 1.4 | 1.2 | 12 | 22 | 3.6 |
| | floats, by 15 minutes | 36 kB | 12 | 11 | 11 | 26 | 31 | |
| | feeder, by 15 minutes | 26 kB | 33 | 37 | 34 | 55 | 63 | 113 |
| | feeder, by 15 minutes and meter | 27 MB | 101 | 125 | 102 | 270 | 245 | |
| | city, by the minute | 1 kB | 133 | 132 | 123 | 136 | 157 | |
| Band | feeder | 42 kB | 41 | 42 | 44 | 63 | 65 | 37 |
| | city | 15 kB | 164 | 159 | 171 | 197 | 203 | |
| Top 10 | feeder | 3 kB | 44 | 46 | 42 | 61 | 74 | 38 |
| | city | 3 kB | 176 | 174 | 174 | 200 | 199 | |
| Latest | week | 198 B | 1.2 | 1.2 | 1.1 | 16 | 23 | 0.7 |
| | feeder | 105 kB | 9.3 | 10 | 10 | 29 | 35 | |
| | city | 10 MB | 117 | 128 | 121 | 146 | 217 | 152 |
| Silent | city | 97 B | 125 | 133 | 124 | 145 | 143 | |
| Meters | A page of 1,000 | 26 kB | 5.5 | 5.3 | 5.3 | 22 | 28 | 3.8 |
| A plain selector | feeder, summed every 15 minutes | | | | | | | 42 |

- A bulk read gives about 7 million rows a second, and 2.5 million with long values.
- Questions about many meters with few points each cost 1 to 2 µs a meter, on one core of each group that holds them.
- `latest` and `silent` for a prefix read its pages in every block of the range, so a later `from` makes them cheaper.
