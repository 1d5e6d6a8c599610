# Uploads with pauses filled a slow link

**Found by** a rerun of the script of [an earlier bug](80-cold-store-in-the-way.md). `c330190e` has it too.

**How it showed.** Three stores shared a link of 2 Mbit/s to the cold store. In about one run of four, some cold reads got "the cold store has given no answer for 4s".
The link's queue reached 5.7 s or more in the five runs in which it was timed. The pacing aims at 0.4 s.

**Cause.** Traces of the windows showed three.

- A window that was sent over many seconds, with pauses between objects, left no queue, and so was made four times larger. Windows reached 2 MB, and the next burst sent that at once.
- After three slow rounds at the smallest window, a store took the last wait for the service's own. But it was the other stores' queue, and each store then added its own to that.
- A ping passed the bytes that were still in a socket, so a window went from 64 KiB to 1 MiB in 20 ms.

**Fix.** A window is at most what has passed in 0.8 s. A wait counts as the service's own after ten slow rounds in a row, and then only the shortest of them. A round lasts at least 30 ms.
In four runs on real processes, the longest queue was then 1.6 to 2.6 s, and no read failed.

**Failed attempts.** Holding back only the growth of a window with pauses left queues of 4.4 to 5.9 s. With the ten rounds too, they were 2.9 to 5.9 s, though a first model gave at most 3.3 s. That model had almost no bytes in sockets.

**Test.** `TestClientsThatUploadWithPausesKeepASharedQueueShort` is the mended model. Its longest wait is 12.2 s without the fix, and 2.8 s with it.

**Cost.** A burst of uploads starts about 0.12 s slower. A GiB in objects of 16 MiB took 4.4 s where it took 4.3 (medians of five), to a local service that answers in 20 ms.
A service that becomes slow holds uploads at the smallest window for up to ten rounds, where it was three.
