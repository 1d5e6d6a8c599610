# After a replace, the feed repeated unchanged readings and called punctual ones late

**Found by** the tester of a utility's work and the tester of the record of requests, models.

**How it showed.** A daily file with one corrected value gave billing its 9,599 other readings again. After a correction of a meter's newest reading, `late=only` listed another that had come on time.

**Cause.** The feed took every row of an annex for a late change. But a replace stores its version even if no value differs, and an ordinary write goes into an annex if an edit has claimed its time.

**Fix.** Each of the two has a mark in place of its date. The first is left out, and the second comes at its timestamp.

**Test.** `TestTheFeedGivesOnlyWhatAReplaceHasChanged` and `TestACorrectionMakesNoOtherReadingLate`.

**Cost.** A posting is void if the floor passes one of its punctual rows on the way. Its third attempt calls them all late. A write that adds a field to a point in claimed time also still counts as late, so that it follows any correction of that point.
