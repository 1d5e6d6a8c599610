# A delete after a start with slow clocks left readings

**Found by** the tester of the core, a model.

**How it showed.** Writes went on while control was down, and all nodes then restarted with slow clocks. A delete up to the present succeeded, and left the meter's last readings.

**Cause.** A delete doubted only a present that might be too late.

**Fix.** It is also refused if the true time may be over 4 s past the present. That is so if the range ends later. After all machines were off, it is also so if the clocks seem slow, or a store has pledged past them.

**Test.** `TestADeleteUpToThePresentIsRefusedAfterAStartWithSlowClocks`, and a new rule in `TestTheRulesHoldWhateverAllClocksDo`. Both fail without the fix.

**Cost.** Once the clocks have lost over 4 s in all, such a delete needs `--to` or `accept-clocks`.
