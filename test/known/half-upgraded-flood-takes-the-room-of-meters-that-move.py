#!/usr/bin/env python3
"""Known meters must be stored at the limit on meters, also when their range moves.

The cluster was made by the release of cluster format 1, and one store still runs it (the trigger; without it, all is new). A sender invents ids
until the stores are at their limit, and the range of 300 known meters then moves.
Expected: their points are stored. Got: none is. Under format 1 store/moved.go asks no one, so the flood takes their room.
The release alone does the same. Needs WATTSHED_SECOND_RELEASE, the path of its program.
"""
from rig import *
import threading, uuid

threading.excepthook = lambda _: None


def case() -> tuple[bool, str]:
    c = Cluster(start=False, apart=True, binary=os.environ["WATTSHED_SECOND_RELEASE"] if TRIGGER else BIN)
    env = {"GOMEMLIMIT": "160MiB"}
    for n in [c.cold, *c.nodes]:
        n.start(env=env if n in c.stores else None)
    c.form("--autopilot=false")
    for n in [*c.control, *c.stores[:2], c.r] * TRIGGER:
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
    good, code, _ = c.write(meters=known)
    return good == 300, f"{good} of 300 known meters are stored ({code})"


run(case)
