# A hung cold store shut out the history of hot readings, and a slow one was given up

**Found by** the tester who checked the record of clients' requests, and one who followed its leads. Both are models.

**How it showed.** Beside six clients that asked for cold history from a paused cold store, the history of a hot point got a 503 that blamed memory. With a cold store that took 6 s for each read, history failed after 10 s, though its `timeout` was 5 minutes.

**Causes.** A router had 4 turns for all history, and a store 8 for both tiers. They were held through every wait. A page was one call with a fixed limit.

**Fix.** The router's turns are gone. History is admitted as any query is, by its group and its tier, with a small first page, and reserves each later round before it asks. A store has turns for each tier.
After a silence, a probe shows whether the group is alive, and the page then gets twice the time.

**Tests.** `TestHistoriesOfADeadGroupFailSoonAndHoldUpNoneOfAnother` and `TestHistoryWaitsForAGroupThatIsOnlySlow`.

**Cost.** A page of over 256 changes takes one more round. A slow page is begun more than once. On a small router a page may end before its `limit`.
