# An import never passed a slow link or a stock proxy

**Found by** the testers of edits and of clients, both models.

**How it showed.** Over a slow link, the count of sent points fell to 0 every 16 minutes. Behind nginx, every run ended with a 413.

**Cause.** A piece goes in order of meter, so the first group heard of it only at the start, and dropped it after 15 idle minutes. A request ended only once it had passed 1 MiB, which is nginx's limit.

**Fix.** A router names a piece to all groups once a minute while it gets its points. The command halves a piece that was lost twice.
Its requests begin at 16 KiB, grow to 960 KiB while they take under 4 s, and shrink after a 413.

**A failed attempt.** Keeping idle pieces until their room is needed would have made a delete wait an hour for an abandoned import's rows.

**Tests.** `TestAGroupKeepsAPieceWhileOnlyOthersGetItsPoints`, `TestRequestsShrinkToWhatAProxyTakes` and `TestARequestTakesSecondsOnALinkOfAnySpeed`.

**Cost.** One small call to each group for each piece, router and minute. An import's first requests are small.
