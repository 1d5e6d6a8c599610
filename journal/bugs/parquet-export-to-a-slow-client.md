# A Parquet export to a slow client was cut

**Found by** the tester of the clients, a model.

**How it showed.** A client that read a 15 MB export evenly at 256 kbit/s was cut off after 6.9 MB. The same export as CSV was whole. The release did the same.

**Cause.** One deadline of a minute covered each write, and Parquet writes a whole row group, here 2.5 MB.

**Fix.** An answer is written in parts of at most 512 KiB, each with its own deadline.

**Test.** `TestAClientThatKeepsReadingGetsALargePartWhole` in `internal/server/api`. It fails without the fix.

**Cost.** None. A client must still read about 9 kB a second.
