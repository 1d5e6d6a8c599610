#!/usr/bin/env python3
"""A register sends false low readings other than 0, and returns in the middle of the next bucket, which has a spike too.
The release c330190e summarizes both, and the cluster is then upgraded.

Promise: older summaries are marked where they cannot be judged. With TRIGGER=0 this program makes the summaries. Needs $WATTSHED_RELEASES.
"""
from _upgrade import *

VALUES = [2, 2.01, *[0.1] * 11, 9999, 0.1, 0.1, 2.08, 2.09]


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh", binary=os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed" if TRIGGER else BIN)
    start = (now() // S // 86400 - 40) * 86400
    assert c.cli("settings --field-kind kwh=register:rate=200")[0] == 0
    code, out = c.cli("import -", stdin="".join(f"r,meter=a kwh={v} {(start + 30 * i) * S}\n" for i, v in enumerate(VALUES)))
    assert code == 0, out
    upgrade_at_once(c)
    assert soon(lambda: c.read()[0] == len(VALUES), 60)
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start * S, to=(start + 3600) * S)[1]["rows"]
    return row["value"] < 0.1 or bool(row.get("estimated")), f"want 0.09 kWh, got {row}"


run(case)
