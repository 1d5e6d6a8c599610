# A SQL statement read past `--max-rows`

**Found by** the tester of clients, a model.

**How it showed.** A statement that called `table_to_xml` 20 times read 2,000 rows under a limit of 150.

**Cause.** The limit added up the live scans of one query. A function runs queries of its own, and each began at 0.

**Fix.** Rows count towards the outermost query that is running, which a hook on the executor notes. A cursor keeps its count between fetches. Going by the statement's start time was rejected, since all the statements of one message share it.

**Test.** `TestTheBudgetOfRowsNamesTheFilterThatWasNotPushed`.

**Cost.** A function that a `SELECT` calls has one limit for all its queries. Those of a `DO` block or a procedure still have one each, and `wattshed sql` allows neither. A PostgreSQL that does not preload the extension lacks the hook during the statement that loads it.
