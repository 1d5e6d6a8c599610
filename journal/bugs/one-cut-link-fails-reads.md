# One cut link failed a router's reads

**Found by** the tester of the core, a model. `0e7b62a` has it too.

**How it showed.** A router lost its link to one leader. On three nodes, 15 of 80 reads got a 503 until control had moved the leads. With twelve stores, a router that sent no writes failed every such read for as long as the cut lasted, and health was `ok`.

**Cause.** Only writes took [the way through another router](store-cut-off-from-the-routers.md). Control hears only of failed writes and probes, and each router probes just a share of the groups.

**Fix.** A page takes the same detour. It has a kind of its own, so that it travels on the connection for large messages, and a limit of its own, so that it takes no room from writes.

**Cost.** A new kind of call, from cluster format 2. A router may hold 64 pages for others. The first read after the cut still waits out one attempt, under 3 s.

**Test.** `TestOneCutLinkFromARouterToAStoreFailsNoRead`. Both cases fail without the fix.

## Reads past the horizon

The same tester then cut a router from the store that led control, at a time when that member would not give way. Every read with an open end failed there, for up to ten minutes.
Such a read needs control's leader, or a pledge from each store, that one included. The call for a pledge now takes the detour too, in another new kind.
`TestARouterCutOffFromTheStoreThatLeadsControlReadsPastTheHorizon` fails without that. The first such read takes 2 s, and later ones 0.2 s more than usual.

Having a follower of control pass the question on was considered. It would have slowed every election of control, in which followers should redirect at once.

The first form stopped waiting for control while it tried the detour, and then asked anew. Its tester, a model, showed that a router with a round trip of 0.6 s then failed reads whenever a store was silent.
It now goes on waiting for the same answer. `TestReadsPastTheHorizonWaitForAFarControlWhileAStoreIsSilent` fails with the first form.

**Still open.** Over a detour, a page's time runs while the other router receives it. So an export fails if that store's link carries 400 kbit/s: `test/known/export-over-a-detour-and-a-slow-link-fails.py`. No fix was tried.
