#!/usr/bin/env python3
"""One backlog request that adds a field to wide points makes the group refuse live points as `overloaded`.

Promise: "A backlog yields to live points"; overload refuses after about 1 s. Defaults but for the fields. No fault.

1. Store day-old points of 30,000 meters, with 60 fields that have full-precision values.
2. Three senders each write one live point every 50 ms, to the same group.
3. Send one more field for the old points, in requests of 30,000 lines (1.3 MB), one at a time.
4. Some live writes get a 503 with `overloaded` at once.

With TRIGGER=0 the old points have 3 fields.

Cause: a batch of late points is bounded by what was sent (internal/role/store/poster.go), but each posted row is the whole point
(internal/storage/hot/annex/compare.go). So this request becomes one log entry of about 20 MB. While an entry over 16 MiB waits,
the leader refuses every other proposal (internal/replication/acks/queue.go), and the router passes that on.
"""
import collections, random, threading
from rig import *

IDS, ROUNDS = [f"j9{i:05x}" for i in range(30000)], 4


def deliver(c: Cluster, body: str) -> None:
    assert soon(lambda: c.send(body)[0] == 204, 60), "a backlog was never acknowledged"


def case() -> tuple[bool, str]:
    names = [f"f{i}" for i in range(60)]
    c = Cluster(flags="--fields voltage," + ",".join(names))
    c.load(2)
    times = [(now() // S - 86400 + 15 * i) * S for i in range(ROUNDS)]
    values = [",".join(f"{n}={random.random() * 1000!r}" for n in names[: 60 if TRIGGER else 3]) for _ in range(100)]
    for at in times:
        for first in range(0, len(IDS), 5000):
            deliver(c, "".join(f"r,meter={m} {values[i % 100]} {at}\n" for i, m in enumerate(IDS[first : first + 5000])))
    time.sleep(3)
    stop, seen = threading.Event(), collections.Counter()

    def live(meter: str) -> None:
        while not stop.wait(0.05):
            began, answer = time.time(), c.write(meters=[meter])[2]
            refused = any(r["reason"] == "overloaded" for r in answer.get("refused", []))
            seen["refused" if refused and time.time() - began < 0.5 else "other"] += 1

    senders = [threading.Thread(target=live, args=(f"j9live{i}",)) for i in range(3)]
    for s in senders:
        s.start()
    try:
        time.sleep(2)
        assert not seen["refused"], "live points are refused before the backlog"
        for at in times:
            deliver(c, "".join(f"r,meter={m} voltage=1 {at}\n" for m in IDS))
    finally:
        stop.set()
        for s in senders:
            s.join()
    return not seen["refused"], f"{seen['refused']} of {seen.total()} live writes were refused at once as overloaded"


run(case)
