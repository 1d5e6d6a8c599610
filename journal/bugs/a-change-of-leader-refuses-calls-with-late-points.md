# A change of leader refuses calls with late points

**Found by** the tester of the path of a point, a model.

**It showed** as 503s during a rolling restart, for requests with points on both sides of the late window's edge, or with punctual points after a correction.

**Cause.** Such a call takes two steps. If the lead moved between them, the old leader answered the late points as `unavailable`, and the router tried no other.

**Fix.** The call ends as an unanswered one does, so the router repeats it at the new leader.

**Still open.** After an unanswered attempt, a line is a final `conflict` only if its rival was committed before the router's last answer. The first attempt may be in a deposed leader's log that lacks the rival, and a rebuilding could bring that back. The new leader is not told which log got the attempt, so it cannot rule that out. The retry gets its `conflict`.

**Test.** `TestARollingRestartRefusesNoCallOnBothSidesOfTheFloor`.

**Cost.** The punctual points of such a call are sent twice.
