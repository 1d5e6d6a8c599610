# An export to a URL that was just emptied said that it was whole

**Found by** the tester of the clients, a model.

**How it showed.** An export was stopped, its URL emptied, and an export run again. That exited 0 with files missing, with the first one's files, or with the first one's `_SUCCESS`.

**Cause.** Whatever had the right name was taken for the export's own, and a job ended from memory. A stopped job lives on for 15 s, and the next command joined it.

**Fix.** Each plan draws an id, which seals each file's footer and stands in `_SUCCESS`. The folder must hold just the listed files, before and after `_SUCCESS` is put, and the answer that says `whole` looks for it once more. An id for each command was weighed and dropped: a program that polls over HTTP would send none.

**Test.** `TestAnExportAdoptsOnlyItsOwnFiles` and `TestAnExportIsWholeOnlyWithJustItsFiles`.

**Cost.** Two listings of the folder at the end, and 8 bytes a file. An export that follows a stopped one within half a minute may be refused. A router waits 12 s for a silent coordinator, where it waited 6. A plan from before format 4 has no id, so its files are adopted as before. Exports that exist are not checked for another's files.
