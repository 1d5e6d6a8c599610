# The access log named other meters and times than were read

**Found by** the tester of clients, a model.

**How it showed.** An instant query with `start`, `end` and `meter` added read all meters at its `time`. Its line had that one meter, and a minute of 2001.

**Cause.** Prometheus's calls ignore unknown parameters, and the line was made of all that were given. It also lacked `lookback_delta`, which widens what is read.

**Fix.** The line has only the parameters that its call obeys, and that one too. It is still written before the read, so it cannot have the plans that ran.

**Test.** `TestTheAccessLogHasOnlyTheParametersThatItsCallObeys`.

**Cost.** None.
