# A listing swallowed its visitor's error

**Found by** a tester of the operator's tools, a model. It was read in the code: a restore could call a manifest gone if its read, within a listing, ended in `SlowDown`.

**Cause.** The listing took the visitor's error for the service's, and went on after that object.

**Fix.** A visitor's error ends the listing. A restore no longer reads within one, and a listing of versions waits out `SlowDown` too.

**Test.** `TestAVisitorsErrorEndsAListingThoughItAsksToSlowDown`.

**Cost.** None.
