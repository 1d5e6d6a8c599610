# Quantities with unknown names and like values landed in one field

**Found by** the reader of the manual, a model, which admitted it.

**How it showed.** Rows of `czynna` and `bierna`, a second apart, were all stored as the load.

**Cause.** Quantities were known by their words, or by values that lie far apart.

**Fix.** Any column that is left out stops the file if the rows of each of its cells keep a steady pace over the same time (`paces.go`). Exempt are cells that come round with the calendar, numbers that count the rows of an even series, and columns of states.
Looking ahead in every file with a spare column was tried first, and sent its first 200,000 rows the slow way. The reader now waits for a second cell.

**Limit.** Quantities with unknown names that come at random, with like values, make the same file as one quantity with grades. No rule can refuse only the first. In Parquet, a column of numbers is read only if its heading speaks of channels or zones.

**Test.** `TestSeriesOfOneMeterAreToldApartWhateverTheyAreCalled`.

**Cost.** Not timed: up to 200,000 rows go the slow way where a spare column of words or whole numbers varies. Gateways that take strict turns need `--column field=none`.
