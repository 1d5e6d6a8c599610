# Ordinary files were refused

**Found by** several testers, all models.

**How it showed.** A field `Load` beside `load` stopped every import. Hadoop's LZ4, and gzip with zeros after it, were called damaged. A pandas date beside a time of day, a label from 1900, and the repeated hour of 70,000 meters with three fields were refused.

**Cause.** Each reader assumed the commonest form.

**Fix.** An exact name wins. An unsupported compression is named. Zeros after the last gzip member are passed over. A date loses its midnight before it is joined. A `from` before 1970 means always. The rows that end the repeated hour no longer count against the look ahead. Its rows beyond the usual look ahead wait in a temporary file, and a meter's are judged from a few counts, so the limit of 4 million is gone.

**Test.** `TestFieldsThatDifferInCaseKeepTheirColumns`, and cases in the tests of times, labels, Parquet and gzip. `TestTheRowsOfARepeatedHourAreNotAllHeldInMemory` fails without the file. The large fleet was checked by a script alone.

**Cost.** That hour needs room under `TMPDIR`.
