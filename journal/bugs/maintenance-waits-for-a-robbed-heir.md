# Maintenance waits for an heir whose host takes its time

**Open. Found by** `TestARollingRestartRefusesNothing`, on a host that took up to a third of the processor time.

**How it showed.** `rolling-restart.sh` stopped after two minutes, since a leadership had not left the second store. No write was refused. Both heirs asked for their leads at one moment, 93 s late.

**Cause.** A follower whose node is robbed asks for no lead (`contender.claim`), even if its leader's node is in maintenance. The log does not show whether a node is robbed. But with `Node.IsRobbed` made true, `8f602b28` fails the test with the same message.

**A fix to try.** `betterThere` should be false while the leader's node is in maintenance.
