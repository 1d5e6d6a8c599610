# An honest new meter was refused for good

**Found by** the review of the documents against the requirements, a model.

## How it showed

Once a store had as many meters as its memory allows, every new one was `invalid`, and stock clients dropped its readings. So one sender of invented ids cost others their points.

## Cause

The refusal was made final on purpose, since Telegraf resends a refused batch whole, and holds up all its meters meanwhile.

## Fix

The refusal is now `unavailable`. It becomes final only once the point is a quarter of the late window old.

To keep honest collectors from waiting, new meters still trickle in, at a pace that would take 5% of the memory in two late windows, up to 55% in all. A leader cannot see senders, but a segment of a call holds one request's points, or those of small ones. The fewer of its meters are new, the more of the trickle's burst it may use. So bulk invention gets only what others leave.

## Tests

`TestInventedIdsEndNoStoreAndCostKnownMetersNothing` in `test/scenarios` now wants every refusal to be retryable, and an honest new meter to be stored in the flood. It fails without the fix. `TestAFewNewMetersGetInBesideAFloodOfThem` in `internal/role/store` covers the pace, and `TestAPointThatFindsNoRoomIsRetryableUntilItWouldHoldUpOthers` the end of the retries. `test/known/new-meter-with-no-room-is-refused-for-good.py` shows what is left.

## Cost

A cluster that is truly too small delays a Telegraf whose batch has a meter that finds no room, by up to a quarter of the late window and its own pause. That meter's point is still dropped in the end, so this part of the promise is not kept. A sender that invents ids a few at a time competes with honest ones for the trickle.

## Invented ids took the room of meters that move

A review of the changed tests, by a model, found that the scenario had come to retry a known meter's line that was refused for room. It fails on that again. So tightened it passed, but with twenty times the flood an honest new meter was refused.

After any scheme, every stranger in a new partition got the room from 45% to 55% that is meant for meters that move. The flood took it in seconds. Then the trickle stopped, and known meters that moved were refused like invented ones.

A crowded leader now asks the groups that had the range in the last late window which strangers they know, and only those get that room (`store/moved.go`). A group that does not answer in 0.7 s counts as knowing all, so that ranges can leave a dead one.
`TestInventedIdsCostNoMeterThatMovesItsPoints` in `internal/sim/trial` fails without it, with 0 of 300 known meters stored. The longer flood now passes, and its fullest store holds 264 MiB, where it held 325.

It costs a call for each write with strangers to a crowded group, for a late window after a move. Health was `degraded` while points were refused. It is now `failing`, with `new_meters_refused`.

## A dead former group made a sound leader look slow

The tester of that fix moved a range out of a dead group. Each write with a moved meter waited its 0.7 s, so control replaced the new leader as slow. That woke a resting replica, overcrowded its store, and known meters were refused.

Once a question goes unanswered, no write waits for that group. It is asked in the background until it answers again. `TestMetersThatLeaveADeadGroupWaitForItOnlyOnce` in `internal/sim/trial` fails without that.
Skipping the groups whose stores control calls down would have missed a cut link or a stuck group. The cost is that the wait no longer slows a flood while the former group is silent, even if only for an election.

## A woken replica took the room of meters that move

The same tester's lead held without any fault: `maintenance` of one of three stores at their limit brought another to 66%, and 0 of 300 known meters were stored after a move.
Between 55% and the 77% that counts resting replicas, a store now takes the meters that a former group says it knows. `TestWokenReplicasLeaveRoomForMetersThatMove` fails without that.
Simply raising the limit to 77% passed too, but would have given that memory to a flood wherever no group can be asked. The cost is that real moves may now fill 77%, as waking already could.

## Any member can answer

Under cluster format 1 no group was asked, since the release does not know the question, and a group with no leader could not answer. A flood then took the room of meters that move: a tester had 0 of 300 stored.
With no word from the leader, the members that run this program and apply their log are now asked directly. The same case stores all 300 if an upgraded store leads the new group.
`TestAFloodLeavesRoomForMetersThatLeaveAGroupWithOneMemberLeft` in `internal/sim/trial` fails without it. It costs up to three calls for each such write. Meters that only a silent member has met count as new.

**Failed attempt.** Members could at first only vouch for a meter, and not deny one. The flood then still took the 55%, which with resting replicas is the 77%, so nothing was left to vouch for.

**Open.** A leader of the old release asks no one, which no later program can change. The same holds if no member that is upgraded and awake can answer: the only record of those meters is then out of reach.
`test/known/half-upgraded-flood-takes-the-room-of-meters-that-move.py` shows the first.

## Tried with Telegraf

Three real Telegrafs on the supplied file, with `buffer_disk_sync = false`, sent for 150 s beside a direct flood, to stores of 160 MiB with a late window of 2 minutes. Each build ran once. The table has the points that were stored in the end.

| Sender | Sent | Final after a quarter of the window | Never final |
|---|--:|--:|--:|
| 1,000 known meters, through a Telegraf that also gets invented ids | 100,000 | 100,000 | 58,616 |
| New meters through that Telegraf | 100 | 49 | 31 |
| A Telegraf of its own, with one more meter in each round | 5,050 | 5,050 | 5,050 |
| A Telegraf of its own, with 20,000 new meters at once | 200,000 | 125,756 | 171,169 |

So a refusal that is never final saves a part of a large rollout, and loses two fifths of the known meters' points behind a shared collector. Neither stores all, and the rule stays.
Making it final only in requests that also have known meters was considered, but a batch of invented ids alone holds up what is behind it just as well.

The tests were also checked by mutation. With every refusal final, `TestInventedIdsEndNoStoreAndCostKnownMetersNothing` and `TestAPointThatFindsNoRoomIsRetryableUntilItWouldHoldUpOthers` fail, and with none final the latter.
With no trickle the former fails, and with an equal burst for all requests `TestAFewNewMetersGetInBesideAFloodOfThem` does.

## Tried or considered first

`overloaded` would have made the Go Writer keep its turn, and so hold up its known meters.

The first version never refused for good. The tester of this fix showed that Telegraf then repeats a batch with invented ids until it is too old, and with it every known meter's points behind it.

Keeping the refusal retryable for senders that retry by line, such as the Go `Writer`, was considered again and not built. Any sender has a bounded buffer that it fills in order. If it holds points that never find room until they are too old, what waits behind them is too old as well.
So while a store's memory is full, either the new meters' points end early or the known meters' do. Ending both needs a store that takes a meter without a place in its table, which is a redesign of the window.

Stopping the autopilot while a store refuses would also have spared the meters that move, but then adding stores would not relieve a cluster that is too small.
