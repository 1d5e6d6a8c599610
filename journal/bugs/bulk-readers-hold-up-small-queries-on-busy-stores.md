# Bulk readers hold up small queries on busy stores

This is open.

**Found by** a test of the fourth release under load, which had no script. A model wrote `test/known/long/bulk-readers-beside-going-cold-hold-up-small-queries.py` for it.

**How it shows.** Data goes cold while clients stream whole regions. These are single runs on a busy host.

| Busy programs on each store's core | Readers | Longest small query, s: hot | Cold | 500 meters, cold |
|--:|---|--:|--:|--:|
| 0, at half the writes | 64 | 0.2 | 0.3 | 2.0 |
| 1 | 64 | 0.4 | 0.7 | 2.8 |
| 2 | 0 | 0.6 | 0.6 | 0.7 |
| 2 | 96, on `c330190e` | 8.0 | 13.9 | 48 |
| 2 | 96 | 5.3 | 10.4 | 37 |
| 2 | 96, with the attempt below | 3.7 | 8.3 | 28 |

In the last three, large answers also stood still for over 20 s, and some small ones got a 503.

**Likely cause, not proved.** The scheduler's shares are of a whole core, so a store that gets a quarter of one gives scans far more than their tenth. It does not meter their requests to the cold store, nor the sending of their pages.
Routers admit bulk reads by memory alone, however slowly the stores serve them.

**Tried.** While a small call was over half a second old, a store made only one large page of each class at a time. That gained little, and was not kept.
Admitting bulk reads by the stores' progress has not been tried.
