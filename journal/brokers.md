# Readings from MQTT and Kafka

**Problem.** Utilities put a broker between meters and databases. Our only Telegraf file took JSON over HTTP into Telegraf's disk buffer,
which confirms readings before they are on disk. We wanted a chain in which a message is confirmed only once Wattshed has it, with no connector of our own.

## Options

| Option | What Telegraf 1.38.4's source says | Result |
|---|---|---|
| Parse messages, and write with `outputs.influxdb_v2` | A message that does not parse has its Kafka offset marked at once, ahead of earlier messages that are still in the buffer. The buffer's limit counts readings and the consumer's counts messages, so large messages can overflow it. MQTT confirms only what was accepted, and a 422 is no acceptance | Not built. Each is a loss or a stall that one faulty meter can cause |
| Pass each message on as one string, and write with `outputs.http` | The value parser never fails for a string. A status in `non_retryable_statuscodes` counts as written | Chosen |

The price is that messages must be line protocol, that there is one URL where the InfluxDB output takes a list, and that a batch over
32 MiB is retried for ever instead of being split.

## What each setting is worth

The test kills Telegraf, the broker, two stores and then the whole cluster, while 2,000 readings a second flow among junk messages. Each
setting was then taken out by itself, in one run each.

| Change | Readings back after a minute |
|---|---|
| None | All, for both brokers |
| A 422 is retried | 3,508 of 4,200, and stalled |
| No persistent session | 4,000 of 4,200 |
| Mosquitto's default limits | 5,904 of 6,000 |
| A 503 counts as written (Kafka) | 26,692 of 36,600 |
| No comment at the head of a batch, and a message that begins like gzip | 0 of 1, and stalled |

## Wrong guesses

- The first test passed with a 503 counting as written. Each outage of the stores also killed Telegraf, which had not yet committed
  its offsets, so Kafka delivered the dropped messages again. The test now also has an outage through which Telegraf lives.
- We assumed that a router answers any text with 204, 422 or 503. It answers 400 to a body that begins with gzip's magic number, which
  helps a person who forgot the header, but would have let one compressed message stop the chain.

The Kafka broker is franz-go's `kfake`, since neither Debian nor conda-forge has Apache Kafka. It is closed and opened on its folder, not killed.
