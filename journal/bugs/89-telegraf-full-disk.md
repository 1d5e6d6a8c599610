# Telegraf fails at every start once its buffer's disk has filled

**Found by** the tester of stock clients, a model. **Not fixed.**

## How it showed

An outage filled the disk of Telegraf's buffer. After room was made, Telegraf panicked at every start, and stored nothing more.

## Cause

It is in Telegraf. A write that finds no room leaves half an entry in its log, later entries follow it, and `models/buffer_disk.go` panics on an entry that it cannot decode.

## What was tried

- Release 1.38.4 panics likewise. In the source of 1.41.0, the newest that could be fetched, that code and its log library are unchanged in this respect. Built with Go 1.27.3 and run, it delivered the 2,000 buffered readings, panicked three times, and stored no new one.
- The disk buffer has no setting for its size, and no input stops taking readings when it is large.
- The buffer in memory has a limit and cannot be damaged, but loses all that it holds at any restart, which is the more common event.
- A second look found no later release. In 1.41.0 the new `buffer_strategy_keep` is only for the buffer in memory, and a failed write still leaves its half entry.
- Inputs with `max_undelivered_messages` or the like do stop when too much waits, which would bound the buffer. But the disk buffer skips such an input's readings after a restart, and expects their source to send them again. A meter that has its 204 does not.
- The HTTP output, in place of the InfluxDB one, was run on a full disk and panics likewise. The panic comes as the buffer is read, before any request, so no answer of the cluster's can help.

The supplied file says to give the folder ample room, and how to recover.

## Tests

`TestTelegrafOutlivesAFullDisk` in `test/clients` shows the panic with a limit on the size of files. It is expected to fail, and skips with that cause when it does. `test/known/once-full-disk-makes-telegraf-panic-at-every-start.py` fills a real disk.

**Closed** by [withdrawing that file](../kafka.md). The test named above is in `4c6f07b7`.
