# A caching proxy served old answers and erased values

**Found by** the tester of the clients, a model.

**How it showed.** Behind Varnish with its defaults, a repeated read with no token lacked new points and showed erased ones for 2 minutes.

**Cause.** No answer had `Cache-Control`.

**Fix.** Every answer says `no-store`, but for the console's files and those to a POST, which no proxy keeps unasked.

**Test.** `TestNoProxyMayKeepAnAnswer`.

**Cost.** 25 bytes an answer, and nothing for writes.
