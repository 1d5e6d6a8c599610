#!/usr/bin/env python3
"""Known meters must be stored at the limit on meters, also when their range moves.

The cluster was made by the release of cluster format 1, and one store still runs it. A sender invents ids until the stores
are at their limit. The range of 300 known meters then moves to a group that this store leads (the trigger; without it, to one that an
upgraded store leads).
Expected: their points are stored. Got: none is. The old release asks no one, so the flood takes their room.
Needs WATTSHED_SECOND_RELEASE, the path of its program.
"""
from rig import *
import threading, uuid

threading.excepthook = lambda _: None


def case() -> tuple[bool, str]:
    c = Cluster(start=False, apart=True, binary=os.environ["WATTSHED_SECOND_RELEASE"])
    env = {"GOMEMLIMIT": "160MiB"}
    for n in [c.cold, *c.nodes]:
        n.start(env=env if n in c.stores else None)
    c.form("--autopilot=false")
    old = c.stores[0 if TRIGGER else 2]
    for n in [n for n in c.nodes if n is not old]:
        n.kill(signal.SIGTERM)
        n.binary = BIN
        n.start(env=env if n in c.stores else None)
        time.sleep(2)
        c.settle(10)
    known, full = [f"z-known-{i}" for i in range(300)], threading.Event()
    assert c.write(meters=known)[0] == 300

    def flood() -> None:
        while True:
            at = now()
            if "as many meters" in str(c.send("".join(f"r,meter=z{uuid.uuid4().hex * 3} voltage=1 {at}\n" for _ in range(10000)))):
                full.set()
                time.sleep(0.2)

    threading.Thread(target=flood, daemon=True).start()
    assert full.wait(100)
    assert c.write(meters=known)[0] == 300
    assert c.cli(f"move {c.partitions()[-1]['id']}")[0] == 0
    time.sleep(15)
    assert (c.partitions()[-1]["leader"] == old.name) == TRIGGER, "the range went elsewhere"
    good, code, _ = c.write(meters=known)
    return good == 300, f"{good} of 300 known meters are stored ({code})"


run(case)
