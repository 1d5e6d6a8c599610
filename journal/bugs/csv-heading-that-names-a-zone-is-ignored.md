# Times headed `timestamp_utc` were read in another zone

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With `WATTSHED_TZ=Europe/Berlin` they were stored an hour or two early, with exit status 0.

**Cause.** Only other columns were compared with the zone, and never the heading of the times.

**Fix.** A heading's offset, abbreviation or name of a zone must bear out `--tz`, or the file stops (`zone_heading.go`). The reader of times checks it, for CSV, Parquet and labels alike. Taking the zone from the heading was rejected: `CET` and `UTC+1` head times both with and without summer time.

**Test.** `TestAHeadingThatNamesAnotherZoneStopsTheFile` fails without it. It covers CSV and labels.

**Cost.** Local times under a misleading heading need `--column zone=none`.
