# An export hid a field called `day`

**Found by** the tester of public reports and files, a model.

**How it showed.** DuckDB gave the folder's date in place of that field.

**Cause.** The folders' key was `day`, whatever the columns were called.

**Fix.** The key gains `utc_` for as long as a field has its name, in any case. Reserving the name would not have helped a cluster that has the field.

**Test.** `TestTheFoldersKeyIsNoFieldsName`.

**Cost.** Such a cluster's folders have another name.
