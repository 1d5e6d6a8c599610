# History listed no doubts

**Found by** the tester who sought siblings of known bugs, a model.

**How it showed.** With hot time unverified, `/v1/readings` had twelve `doubts`. `/v1/history` had only a warning, which names three spans.

**Cause.** History spells its own ending, and left them out.

**Fix.** It lists them as readings do. The Go client's page has them, and `wattshed query history` prints each.

**Test.** `TestHistoryListsItsDoubts`.
