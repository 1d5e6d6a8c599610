# A commit's refusal lacked `points`

**Found by** the tester who checks a record of requests, a model, as a lead. No script staged it again.

**How it showed.** One refusal in a commit's answer had no `points`, which docs/formats/imports.md promises.

**Cause.** A replace can refuse a stored bucket for which it has no new points, and the JSON left a 0 out.

**Fix.** A refused span always has `points`.

**Test.** `TestARefusedSpanNamesItsPointsThoughItHasNone`.
