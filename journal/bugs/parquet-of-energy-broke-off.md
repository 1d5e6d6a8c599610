# A long Parquet answer of energy broke off at a gap

**Found by** the tester of answers, and one who followed leads, both models.

**How it showed.** Over 256 KiB, every attempt ended in a broken connection if one meter had a gap. A short file lacked the warning of unplaced energy that its headers had.

**Cause.** A table fails if it gains a warning after its headers are sent, and energy's come with its rows. The file's metadata was made anew, without that warning.

**Fix.** Parquet of figures is made whole first, as CSV is, and its metadata has all the headers' warnings. Putting late ones only in the footer would leave a client that reads headers unwarned.

**Test.** `TestALongParquetAnswerOfEnergyHasItsLateWarningsInHeadersAndFile`.

**Cost.** Such an answer takes room on the router's disk, within the limit that CSV has. With `end_mark` it streams as before.
