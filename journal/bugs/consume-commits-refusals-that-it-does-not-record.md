# `consume` committed refusals that it did not record

**Found by** the testers of other programs' behaviour and of edits. Both are models.

**How it showed.** The log named 3 of 100 refusals. A compacted topic of dead letters kept 2 of 10. A letter quoted another line's field.

**Cause.** A limit on the log. A letter took its record's key. Each line got the detail of its whole request, which quotes the first line of each cause.

**Fix.** Every refusal is logged. A letter's key names its place in the topic, and the record's key is in a header. That needs no right to read the topic's settings, as a refusal of compacted topics would. A line gets its own note, or else the causes with no quote. Up to 32 invalid lines of a request are sent again alone, to get their own. Asking for all would let a topic of invalid lines slow its partition to a few thousand a second.

**Test.** `TestEveryRefusalIsLoggedWithNoOtherLinesQuote` and `TestLargeLettersAllStayInASmallCompactedTopic`.

**Cost.** Up to 32 small requests for a request with invalid lines. Letters have other keys than before.
