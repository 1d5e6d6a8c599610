#!/usr/bin/env python3
"""The release 4c6f07b7 summarizes five days of sound registers, and of one that is exchanged. The cluster is then upgraded.
The sound ones must be exact with no mark, and the other once its exchange is declared.

Promise: what a release stored opens whole, and facts reach cold time. With TRIGGER=0 this program makes the summaries. Needs $WATTSHED_RELEASES.
"""
from _upgrade import *

STEPS, EVERY = 5 * 2880, 30
METERS_WH = {
    "steady": lambda i: 5e6 + 7 * i + i % 3,
    "idle": lambda i: 5e6 + i // 500 * 100,
    "unused": lambda i: 0,
    "new": lambda i: 3 * max(0, i - 2004),
    "exchanged": lambda i: 7 * i + (8e6 if i < 5004 else 1e5),
}


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh", binary=os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed" if TRIGGER else BIN)
    start = (now() // S // 86400 - 40) * 86400
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    lines = (f"r,meter={m} kwh={wh(i) / 1000:.3f} {(start + EVERY * i) * S}\n" for m, wh in METERS_WH.items() for i in range(STEPS + 1))
    code, out = c.cli("import -", stdin="".join(lines))
    assert code == 0, out
    upgrade_at_once(c)
    exchange = f"meter,field,at,final,initial\nexchanged,kwh,{start + EVERY * 5004},8035.028,135.028\n"
    assert soon(lambda: c.cli("exchanges import - --time-format unix", stdin=exchange)[0] == 0, 60)

    answer = c.get("/v1/energy", prefix="", by="meter", field="kwh", from_=start * S, to=(start + EVERY * STEPS) * S)[1]
    want = {m: (wh(STEPS) - wh(0)) / 1000 for m, wh in METERS_WH.items()} | {"exchanged": 7 * STEPS / 1000}
    return {r["meter"]: r["value"] for r in answer["rows"]} == want and not answer.get("estimated"), f"want {want}, got {answer}"


run(case)
