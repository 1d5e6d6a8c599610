# The trial itself panicked in `IntN`

**Found by** a model that reran the simulator on 14,000 new seeds. Five of them panicked: 100097, 104656, 105980, 106498 and 1000100300.

**Cause.** All five were one mistake in the trial, and none in the product. A backup that began late in the storm was still polling when the trial
lost every disk. It then drew a router from an empty list.

**Fix.** The backup ends when no router is left, as a real one would. The check draws no random number, so every other seed keeps its schedule.

**Test.** `go test ./internal/sim/trial -replay SEED` panicked on each of the five seeds before the change, and passed after it. Later changes shift those schedules.

**Cost.** None.
