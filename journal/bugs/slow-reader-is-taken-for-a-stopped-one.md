# An export was cut though its client read steadily

**Found by** the tester of the clients and connectors, a model. The second release has it too.

**How it showed.** `wattshed query --format csv`, piped to a program that took 20 kB a second or less, broke off after about 5 MB. The cut was reported.

**Cause.** Each write had a minute. Linux wakes a blocked writer only when a third of its buffer is free, and the buffer grows to 4 MiB.

**Fix.** The port sets `TCP_NOTSENT_LOWAT` to 128 KiB, and the minute is for 64 KiB of the answer, not 512 KiB. A reader of 5 kB a second now gets all of it. The client's own kernel opens its window in steps too, so some rate is always too slow.

**Cost.** Large answers take more system calls. The port no longer offers Multipath TCP. Nothing changes for a write.

**Test.** `TestAWriteGoesOnOnceItsClientHasReadALittle` in `internal/server/front` fails without the option. Its first form passed without it: a new write tries at once, and only a blocked one waits for the third.

**After a fast start.** The tester of the fixes to reads, a model, found that a client which first reads quickly needs more, presumably since its kernel's buffer and steps have grown. At 5 kB a second 3 of 3 were cut, at 7 kB 1 of 9, and at 12 kB none of 9.
The manual said 5 kB, and now says 12. The server is unchanged, and the cut is reported.
