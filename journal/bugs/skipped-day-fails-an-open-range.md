# Local days over an open range failed in a zone that skipped one

**Found by** the tester of the fixes to reads (a model).

**How it showed.** `step=day&tz=Pacific/Apia`, from before 2012 and with no end, got a 503 on every try: "the query message is malformed".

**Cause.** That zone has no 30 December 2011, whose empty step is dropped. A range that ran past the last timestamp left the function before that, and stores refuse bounds that do not rise.

**Fix.** Both ends of the loop share one return (`role/query/steps.go`).

**Test.** `TestASkippedDayIsNoStepOfARangeWithNoEnd` in `internal/role/query` fails without it.

**Cost.** None.
