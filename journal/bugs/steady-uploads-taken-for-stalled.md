# Steady uploads were refused as too slow, and idle questions shut a writer out

**Found by** the tester of the clients, a model. The first is new with the fix of `50`.

| How it showed | Cause | Fix | Test in `internal/server/intake` |
|---|---|---|---|
| Beside ten uploads of 20 MB, a collector on 256 kbit/s got a 503 on every try, and so did most of the large ones. The release served all | Large uploads had less memory than before, so ten no longer fitted. One that wanted more displaced whatever had not filled a sixteenth of its buffer in 0.5 s. That was the collector, a large one at 20 Mbit/s, or one that was itself waiting for memory | A large upload displaces a usual one only after 0.5 s without a byte, or 4 s without progress. 128 KiB count as progress in any buffer. A large one that waits is excused while another moves | `TestSteadyLargeUploadsDisplaceNeitherASlowCollectorNorEachOther` |
| 25 questions a second to `/v1/admit`, with no write after them, stopped `wattshed write` on an idle cluster | The router kept room for each body that it had invited, and the questions claimed to have waited longest | A question that has waited its 2 s is refused only if the router was busy meanwhile | `TestAskersThatNeverSendShutNoOneOutOfAnIdleRouter` |

Both fail without the fix.

**Cost.** A large upload can keep its memory at 256 kB/s, where it needed up to 4 MB/s, until its 30 s are over. Smaller ones keep their 64 MiB. Beside such questions, a writer that asks first waits 2 s for each batch.

**Failed attempt.** Sparing only the collector mended its script, whose output then showed that the large senders were still refusing each other.
The next version let a large upload displace usual ones only while no other large one held memory. Its tester, a model, showed that large ones then went one at a time beside stalled ones (`TestStalledUploadsOfUsualSizeDoNotHoldUpLargeOnes`).
The mend of that displaced a usual upload after 0.5 s without a byte. A further tester showed that TLS gives bytes 16 KiB at a time, so a secure collector on 192 kbit/s was refused again. Now large uploads displace none while the usual ones hold at most their 64 MiB.
