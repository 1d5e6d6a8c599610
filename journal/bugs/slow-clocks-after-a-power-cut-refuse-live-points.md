# Slow clocks after a power cut refused live points for good

**Found by** a review of the fixes to clocks, a model. **It is only partly fixed.**

**How it showed.** All machines were off, and came back slow by less than the outage. After an hour every live point was `future`, so collectors dropped it. A point that was ahead by over a quarter of `--max-age` was so at once.

**Cause.** No node can tell that from a shorter outage, and an hour of steady clocks was taken for proof.

**Fix.** The meters can tell. After a stop that no machine has timed, each router keeps a sample of up to 512 of its meters. While most of them have been ahead within the hour, a point up to an hour or a quarter of `--max-age` ahead gets a 503, and status names the doubt.
That ends with `accept-clocks`, or once the router has had points for an hour, most of its meters are on time, and under an eighth are ahead.
It counts meters and not lines, so that neither retries nor one busy sender decide.

**Test.** `TestClocksThatStaySlowAfterAPowerCutRefuseNoLivePointForGood`, which fails without the fix, and `TestAfterAPowerCutOnlyMostMetersPutTheClocksInDoubt`. The script that showed the bug holds.

**Flaws in the first version.** The tester of the core found three. The doubt never ended by itself and reached a week ahead, so one fast collector could be put off for days. And it needed two meters, so the first was refused for good.

**Cost.** In that state a router hashes each point's meter. `BenchmarkWrite/scattered` took 138 to 153 ns a point, against 125 to 148, on a busy machine.
If most of a router's meters really are fast, their points wait for their time or for `accept-clocks`, in place of being refused.

**What is left.** While half of a router's meters have sent only old readings, the others' live points are `future`: `test/known/slow-clocks-after-a-reboot-refuse-live-points-beside-a-backlog.py`.
The router gets the very same requests if the clocks are right, and a minority of meters is fast. A healthy cluster must refuse those for good, or they hold up their collectors.

**Closed since.** The doubt now [lasts until the clocks are accepted](a-replayed-backlog-vouches-for-slow-clocks.md), and the script is in `test/fixed`, where it must hold.
