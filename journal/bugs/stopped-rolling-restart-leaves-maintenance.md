# A rolling restart that stopped held up the next

**Found by** the tester of the operator's tools, a model.

**How it showed.** `ssh` failed at one node. Run again, `deploy/rolling-restart.sh` waited in silence at the first node for 10 minutes.

**Cause.** The script ended a node's maintenance only after a restart that worked.

**Fix.** It ends it on any exit, through any of the nodes. The first version asked only the node itself, and its tester, a model, showed that this is down when a start has failed. It also drops a URL's last slash, since `//ready` is answered with a redirect that passed for ready. That was only read, and has no test.

**Test.** `TestARollingRestartThatStopsLeavesNoNodeInMaintenance` in `deploy` fails without the fix.
