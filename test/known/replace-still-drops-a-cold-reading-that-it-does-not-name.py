#!/usr/bin/env python3
"""A replace drops a cold reading that it does not name, in two cases. docs/importing.md says that a bucket is replaced only "if the files have a
row for each of its points, at that point's timestamp".

upgraded: c330190e stores a reading at 10:00:07. After a rolling upgrade, a replace adds one at 10:02. (TRIGGER=0: stored after the upgrade.)
gap:      on the new format, a 15-second meter has 15 readings of a bucket, and a gap of 5. A replace has 19 of the 20 rows, and lacks
          that of a dip to 150 V. (TRIGGER=0: it has all 20.)
A refusal passes.
"""
import os, signal, time
from rig import BIN, S, TRIGGER, Cluster, run

OLD = os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed"


def case() -> tuple[bool, str]:
    c, ten = Cluster(binary=OLD), (int(time.time()) // 86400 - 30) * 86400 + 36000

    def load(meter: str, rows: dict, flags: str = "") -> int:
        return c.cli(f"import - {flags}", stdin="".join(f"r,meter={meter} voltage={v} {(ten + t) * S}\n" for t, v in rows.items()))[0]

    assert not TRIGGER or load("upgraded", {7: 150}) == 0
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.binary = c.binary = BIN
        n.start()
        time.sleep(2)
        assert c.settle(60)
    time.sleep(10)
    assert TRIGGER or load("upgraded", {7: 150}) == 0
    whole = {7 + 15 * i: 150 if i == 3 else 230 for i in range(20)}
    assert load("gap", {t: v for t, v in whole.items() if not 150 < t < 225}) == 0
    assert load("control", {7: 150}) == 0 and load("control", {120: 230}, "--replace --yes") == 1, "the cluster does not keep stamps yet"
    seen = {}
    for meter, rows in ("upgraded", {120: 230}), ("gap", {t: v for t, v in whole.items() if v != 150 or not TRIGGER}):
        code = load(meter, rows, "--replace --yes")
        seen[meter] = {"exit": code, **c.get("/v1/readings", meter=meter, from_=ten * S, to=(ten + 300) * S)[1]["rows"][0]["voltage"]}
    return all(s["min"] == 150 for s in seen.values()), f"each bucket had a reading of 150 V, and now: {seen}"


run(case)
