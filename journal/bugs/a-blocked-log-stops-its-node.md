# A log that nobody read stopped its node

**Found by** reading the router for the cause of [four late answers](four-writes-answered-after-twelve-seconds.md), and shown on real processes by the tester of the core, a model. The second release has it too.

**How it showed.** With standard error in a full pipe, a router answered no write after the next scheme change. On control's leader, every router refused a fenced partition's writes for as long as the pipe stayed full, and `/ready` said 200. A pipe whose reader had gone ended the process with SIGPIPE.

**Cause.** Lines were written to standard error by the task that logged them, often under a lock.

**Fix.** One task writes the log, from a queue of 4,096 lines. Whoever logs waits 20 ms for the line, so that a sound log still has it before the next step, and not at all while the log is behind. Lines that find the queue full are counted, and the count is logged later. A process that ends waits 5 s for its log. Servers ignore SIGPIPE.

The tester of this fix, a model, found that the error of a failed start still went past the queue, so that such a process never ended (`TestAServerThatCannotStartEndsThoughItsLogIsBlocked`). What libraries log by default now takes the queue too.

**Considered first.** Moving each call out of its lock would have left the task itself blocked, and the next new call wrong again. A queue with no wait would lose the last lines before a kill or a panic.

**Cost.** A log that is stalled for over 4,096 lines lacks the rest, audit lines included. No write logs, so the path of a point is unchanged.

**Tests.** `TestALogThatNobodyReadsStopsNothing` in `internal/server/daemon` fails in both its cases without the fix. `TestALogSaysHowManyLinesItLacks` covers the count.
