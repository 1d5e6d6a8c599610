# A slow follower was sent its backlog many times

**Found by** tracing seeds 17, 83 and 117 of `TestGoodputHoldsThroughAnOverload`.

**How it showed.** In an overload of three stores, goodput fell from 262,000 points a second to 24,000 within five seconds. Two stores were still full, and exchanged more bytes than before.

**Cause.** A leader drops new entries for a follower that reads its messages late. The follower then rejects the next append, and the Raft library probes for the end of its log.
A probe had all that the follower lacked, up to 1 MB, and the library repeats it at each answer to a heartbeat. The slower the follower, the more of those answers were on the way. One was sent the same entries ten times within 0.6 s.
That made it late for its own groups and its other leader, whose followers then fell into the same state.

**Fix.** A probe with over 4 kB of entries goes without them. The follower confirms the end of its log, and gets the rest once.

**Wrong guess.** A lead had moved at the onset in all three seeds, and was blamed. The move only made the first follower late.

**Test.** `TestAFollowerThatAnswersLateIsSentWhatItLacksOnce`: 4,817 kB were sent for 800. In the overload's seeds 1 to 168, the lowest goodput is now 0.94 of the capacity.

**Cost.** One more round trip for a follower that lacks over 4 kB when it is probed, as after an election under load.
