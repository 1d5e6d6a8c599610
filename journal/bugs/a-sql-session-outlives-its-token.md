# A SQL session outlived its token while the labels could not be read

**Found by** the tester of clients, a model.

**How it showed.** With the first group paused, a held cursor gave readings for 6.5 s after the router had refused the token.

**Cause.** One loop checked the token and asked for the schema, which waits for that group.

**Fix.** Each has a task of its own.

**Test.** `TestASessionEndsWithItsTokenWhileItsRouterHoldsTheSchemaBack`.

**Cost.** One more goroutine for each session.
