# A change of leader refuses calls with late points

**Found by** the tester of the path of a point, a model.

**It showed** as 503s during a rolling restart, for requests with points on both sides of the late window's edge, or with punctual points after a correction.

**Cause.** Such a call takes two steps. If the lead moved between them, the old leader answered the late points as `unavailable`, and the router tried no other.

**Fix.** The call ends as an unanswered one does, so the router repeats it at the new leader.

A conflicting line's 503 [was taken up later](a-conflict-gets-a-503-as-a-leader-fails.md).

**Test.** `TestARollingRestartRefusesNoCallOnBothSidesOfTheFloor`.

**Cost.** The punctual points of such a call are sent twice.
