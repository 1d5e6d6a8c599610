#!/usr/bin/env python3
"""c330190e stores a cold reading at 10:00:07. After a rolling upgrade, an import adds one of the same value at 10:02, and exits 0.

The bucket still counts one reading, since its summary has no timestamps. A refusal passes. With TRIGGER=0 the first is stored after the upgrade.
"""
import os, signal, time
from rig import BIN, S, TRIGGER, Cluster, run

OLD = os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed"


def case() -> tuple[bool, str]:
    c, ten = Cluster(binary=OLD), (int(time.time()) // 86400 - 30) * 86400 + 36000

    def load(meter: str, rows: dict) -> int:
        return c.cli("import -", stdin="".join(f"r,meter={meter} voltage={v} {(ten + t) * S}\n" for t, v in rows.items()))[0]

    assert not TRIGGER or load("upgraded", {7: 150}) == 0
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.binary = c.binary = BIN
        n.start()
        time.sleep(2)
        assert c.settle(60)
    time.sleep(10)
    assert TRIGGER or load("upgraded", {7: 150}) == 0
    code = load("upgraded", {120: 150})
    count = c.get("/v1/readings", meter="upgraded", from_=ten * S, to=(ten + 300) * S)[1]["rows"][0]["count"]
    return code != 0 or count == 2, f"the import exits {code}, and the bucket has {count} readings"


run(case)
