# A store with a stolen core keeps leading

This is open, and has had no attempt.

**Found by** the tester of stalls under load, a model.

**How it shows.** Three programs spin on one store's core. Nothing is refused and each request is prompt, but collectors that flush every 50 ms fall up to 11 s behind. At one flush a second, it holds.

**Cause, read and not proved.** A leader seeks relief only once its writes wait 150 ms (`lateDelay`). A collector that waits for each answer falls behind at a third of that.

**What might cure it.** A lower threshold for a node that is `contended`. But a node is judged so by its idle time, and where a hypervisor takes that, all nodes are, so leads might move without end. Telling the two apart needs quiet cores to test on.

**Test.** `test/known/long/store-with-a-stolen-core-keeps-leading.py`.
