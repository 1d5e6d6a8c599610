# Reading Kafka, and taking JSON, without Telegraf

**The problem.** Three of the README's losses lay in Telegraf. It reads the records of aborted transactions, so an aborted value was stored for good and the committed one refused. Its disk buffer confirms about 100 readings before they are on disk, and fails for good once that disk has filled. No setting or release mends any of them.

## Options

| Option | Outcome |
|---|---|
| Keep the supplied files, and warn | The right answer can be had, so a warning is no fix |
| A consumer inside the routers, on their queue of writes | Saves one hop, but puts a broker's client and its credentials in every router, and ties a rebalance to a router's restart |
| A command on franz-go and the public client | Chosen. It scales by its group, and can do nothing that another writer cannot |
| A second parser for JSON in the router | Two places would judge ids, fields and times |
| Turn JSON into line protocol, with a line for each reading | Chosen. One parser judges both, and an answer's line numbers are the readings' |

One partition's requests go one at a time, so the first value of a point stands. A line that needs a retry holds up its lane. Passing it would need a window of unsettled offsets, and would let a later value win.

A partition may be taken away while its records are on their way. That needs no care: an offset is marked only when all before it are settled, so any commit is true, and at worst records come again.

## Wrong guesses

- franz-go's `NoResetOffset` is described as starting at the beginning. In 1.22.3 a group with no offset then started at the **end**, and skipped every record that was there. Six tests failed at once. The start is now given.
- The lag was first to come from fetches. A consumer that waits for the cluster fetches nothing, so it would stand still just when it matters. It is asked of the brokers.
- A transaction ends in a control record. Unless those are kept and passed, the offset stays one short, and the lag never reaches 0.
- `kfake` with a data folder refused SCRAM users that were added at a restart, which looked like a fault of the consumer.

## Speed

`BenchmarkConsume -cpu 1`, three runs, on a busy machine. The one core also runs the broker and a router that drops what it gets, and the records are compressed with Snappy. The goal is a million points a second.

| Records | Million points a second |
|---|---|
| One line each | 1.09, 1.11, 1.28 |
| 100 lines each | 3.5, 3.7, 3.9 |
| One reading in JSON each | 0.41, 0.42, 0.42 |
| 100 readings in JSON each | 0.57, 0.58, 0.62 |

The library's decoder checked each reading, and a second pass took it apart. Usual readings now take one pass of our own, which gives up at anything odd and leaves the whole text to the decoder. A test and a fuzzer hold the two ways against each other.

| JSON, in three alternating runs on one core | Before | After |
|---|---|---|
| One reading each | 0.51, 0.46, 0.50 | **0.86, 0.88, 0.83** |
| 100 readings each | 0.90, 0.79, 0.85 | 1.68, 1.77, 1.75 |

Single readings still missed the goal. About 0.8 µs of each record was the Kafka client's, the broker's and the garbage collector's, as for a line.
The first version worked out the unit's zeros once for each converter. Routers pool converters across requests of different precision, so that would have misplaced points. It was found by reading the callers, before it ran.

Much of the client's time was waiting for memory. A fetch of 4 MiB a partition unpacked to several times that, and the client passes over its records more than once. These are three runs of each, beside the unchanged program on another core.

| Change | Million readings a second, one in each record of JSON | Unchanged | Verdict |
|---|---|---|---|
| The converter stores no pointer for each reading | 0.73 to 0.85 | 0.75 to 0.85 | No gain |
| The client's pools for records and unpacked bytes | 0.76 to 0.87 | 0.82 to 0.84 | No gain |
| `GOGC=300` | 0.77 to 0.88 | The same | No gain |
| Fetches of 1 MiB a partition, with the first change | 0.78 to 0.88 | 0.75 to 0.85 | Little |
| Of 256 KiB | 0.92 to 1.03 | The same | Rejected: records that are not compressed would fill only a quarter of a request, and a partition has one in flight |
| As much as unpacks to one request, going by the last batch | **0.97, 1.08, 1.12** | 0.83, 0.84, 0.88 | Kept. Lines went from 1.17 to 1.47 up to 1.53 to 1.68, and large records stayed as they were |

On a machine whose other cores were all busy, the last gave 0.59 to 0.85 against 0.61 to 0.66. So the goal is met only narrowly. Only kfake was tried, which is no test of how a real broker fills a small fetch.

## Tests that went

Those of `deploy/telegraf.conf` tested its buffer. What they demanded of the chain is now demanded of its successors: exact ids (`TestAReadingInJSONIsStoredExactlyOrRefusedByItself`), nothing dropped for a wrong token or a proxy's answer (`TestNoOffsetIsCommittedForWhatIsNotStored`), kills of each part (`TestConsumeCarriesEveryMessageFromKafkaWhileEachPartIsKilled`), and a long stop (`TestConsumeRidesOutAnOutageOfTheWholeClusterThatOutlastsTheLateWindow`).
The two writers called `telegraf1` and `telegraf2` had come to use Telegraf's plain HTTP output. They use its two outputs for InfluxDB again.
