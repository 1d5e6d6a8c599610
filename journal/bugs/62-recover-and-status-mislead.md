# `recover` and status misled after a recovery

**Found by** the testers of control and recovery, and of years of data (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `recover --group` exited 0 and recovered nothing | Without control's majority, the groups in the request were ignored | It fails, and says what to do first | `TestRecoveringGroupsFailsWhileControlHasNoMajority` |
| Status called a group down that served from one store | Its members were counted against `--replicas` | No group is down while a replica is current | `TestAGroupThatServesFromOneStoreIsNotCalledDown` |
| Cold history that had come back whole was still `lost` | A group with no copy declared all of its past, and nothing narrowed that | The leader reports its cold bound, and the gap begins there, as do those that echoes showed of the same loss | `TestColdHistoryThatHasComeBackWholeIsNotCalledLost` |

The cold bound is proof because a group makes nothing cold past the start of a gap. If the bound is further on, it is the lost history's, and that history had all points below it in segments.

**Cost.** None. A gap is not narrowed while an earlier one stands, or before cluster format 2.
