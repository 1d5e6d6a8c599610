# `wattshed sql` failed asyncpg's pool, and ended sessions that had prepared a statement

**Found by** the tester of clients, a model.

## The pool

Every query through it failed. The pool resets a connection with `pg_advisory_unlock_all()`, and readers had lost every volatile function that was not listed. It is now listed, and does nothing, since a reader can take no such lock. The test of what a reader may do runs the pool's reset.

## An idle session, which is half fixed

asyncpg ends a `prepare` with Flush and not with Sync. After a pause longer than `--timeout`, the session was ended.

The front's clock ran from any message until a ReadyForQuery. It now keeps a list of the answers that are owed, and stops when that is empty. `TestTheClockRunsOnlyWhileAnAnswerIsOwed` shows it.

PostgreSQL's own `statement_timeout` also runs on from such a Parse. So the session lives, but its next query fails once, unless it has set `statement_timeout` to 0. The front's limit holds either way.

| Option for that | Why it was left |
|---|---|
| Turn such a Flush into a Sync, and hide the answer | After a failed Parse, PostgreSQL would run the messages that a pipelining client expects it to skip |
| Have the front cancel, with no `statement_timeout` | The error would blame the user's request, and statements that share a request would share the limit |
| Stop the timer in the extension | PostgreSQL 15 has no hook after a Describe, which starts it again |
