# A point beyond `--max-future` was stored while control was away

**Found by** the first checks of the promises, and shown again by the tester of years of data. All were models.

**Cause.** Only control may call a point `future`. With no answer from it, a router stored whatever lay below the horizon, which a long `--lead` puts far ahead.

**Fix.** The router then goes by its own count of the time, or by the horizon less its lead on the limit, whichever is later. A point beyond that waits for its time if the request can, and is otherwise `scheme_unsure`.

**Test.** `TestALongLeadStoresNoPointBeyondMaxFutureWhileControlIsAway`. It fails without the fix.

**Cost.** While control is away, a batch with such a point gets a 503 where it had a 204. A router whose own clock is fast still stores up to the horizon.
