#!/usr/bin/env python3
"""c330190e stores a cold reading at 10:00:07. After upgrades, an import adds one of the same value at 10:02, and must be refused.

The bucket's summary has no timestamps, so a true repeat needs --assume-repeats. With TRIGGER=0 the first is stored after the upgrades, and needs no flag.
"""
import os, signal, time
from rig import BIN, S, TRIGGER, Cluster, run

OLD, LAST = (f"{os.environ['WATTSHED_RELEASES']}/{release}/wattshed" for release in ("c330190e", "4c6f07b7"))


def case() -> tuple[bool, str]:
    c, ten = Cluster(binary=OLD), (int(time.time()) // 86400 - 30) * 86400 + 36000

    def load(second: int, flags: str = "") -> tuple[int, str]:
        return c.cli("import -" + flags, stdin=f"r,meter=a voltage=150 {(ten + second) * S}\n")

    assert not TRIGGER or load(7)[0] == 0
    for release in LAST, BIN:
        for n in c.nodes:
            n.kill(signal.SIGTERM)
            n.binary = c.binary = release
            n.start()
            time.sleep(2)
            assert c.settle(60)
        time.sleep(5)
    assert TRIGGER or load(7)[0] == 0
    (code, out), (repeat, _) = load(120), load(7, " --assume-repeats" * TRIGGER)
    count = c.get("/v1/readings", meter="a", from_=ten * S, to=(ten + 300) * S)[1]["rows"][0]["count"]
    held = code == 1 and ("--assume-repeats" in out) == TRIGGER and repeat == 0 and count == 1
    return held, f"the import exits {code} and the repeat {repeat}, and the bucket has {count} readings; it said: {out[-300:]!r}"


run(case)
