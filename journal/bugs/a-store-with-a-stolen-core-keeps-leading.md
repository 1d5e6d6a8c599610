# A store with a stolen core keeps leading

**Found by** the tester of stalls under load, a model.

**How it shows.** Three programs spin on one store's core. Nothing is refused and each request is prompt, but collectors that flush every 50 ms fall up to 11 s behind. At one flush a second, it holds.

**Cause, read and not proved.** A leader seeks relief only once its writes wait 150 ms (`lateDelay`). A collector that waits for each answer falls behind at a third of that.

**Fix.** Stores [count their spare time](../spare-time.md), and one that has none passes its groups to members that have.

**Test.** `test/fixed/long/store-with-a-stolen-core-keeps-leading.py`.

**That did not wholly fix it.** In alternating runs on a quiet machine, the script held twice at `37932b25` and once had a wait of 6.4 s. At `4694663c` it held once, had a wait of 5.8 s once, and once did not set up. Two leads moved each time, and nothing was refused.

**A second cause.** An heir needed idle time, and upkeep or other programs take all of that. In the simulator the lead then stayed for seconds, and writes were refused.
A full leader whose [output has fallen](../lost-time-or-more-load.md) now gives way to a member that has time at that moment.

**Its test.** `TestAStolenCoreCostsUnderASecondThoughUpkeepFillsTheOthers`. The script needs six cores, and was not run again. One run in thirty of the simulator still waits for over a second.
