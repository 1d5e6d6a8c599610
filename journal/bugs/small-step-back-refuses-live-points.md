# A small step back of control's clocks refused every live point

**Found by** the tester of the core, a model, first in a random run. The second release has it too.

**How it showed.** Within an hour of a stop of all nodes, control's clocks stepped back by 5 s, and the others stayed right. Every live point was refused from then on, some for good as `future`. A step of 20 s did no harm.
The test for this then showed a second case, with no stop: after an hour, cluster time itself followed such a step.

**Cause.** A jump of up to 10 s was taken for harmless in both directions. But the horizon leads by only 4 s, so a smaller step back already leaves live points ahead of it.

**Fix.** After a stop, the horizon follows no step back of over a second. Cluster time follows one only if most nodes' clocks show it, or after `accept-clocks`.

The tester of that fix, a model, found two more. A step of 2 s kept cluster time from ever making up for the stop, with no alarm, so the nodes' clocks now overrule a step that status does not name.
And a step by the very length of the stop passed for clocks that had been mended (`TestAStepBackOfAllClocksByTheLengthOfAStopRefusesNoLivePoint`). After a stop nothing does now.

**Cost.** If clocks come back from a stop fast and are then mended, scheme changes take that much longer for an hour, or until `accept-clocks`.

**Test.** All three cases of `TestASmallStepBackOfControlsClocksRefusesNoLivePoint` fail without the fix.
