# A new control leader listed healthy nodes as down

**Found by** an earlier review, which paused the control leader and a deputy together. It was a model.

**Cause.** A node counts as down after 3 s of silence, but a new leader's status called it so after 1.5 s. A node whose deputy and leader are both silent needs longer than that to find the next.

**Fix.** In a leader's first 3 s such a node is `unknown`, and no problem names it. `recover` already waited the 3 s.

**Test.** `TestANewControlLeaderCallsNoNodeDownThatIsStillLookingForIt` in the simulator. It fails without the fix.

**Cost.** A node that dies together with control's leader shows as down 1.5 s later.
