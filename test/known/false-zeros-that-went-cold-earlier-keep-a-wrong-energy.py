#!/usr/bin/env python3
"""The release c330190e summarized a bucket with two false zeros in its middle. After the upgrade, its energy is still wrong, and unmarked.

With TRIGGER=0 this program makes the summaries. Needs $WATTSHED_RELEASES.
"""
from rig import *

VALUES = [4, 4.01, 4.02, 4.03, 0, 0, 4.06, 4.07, 4.08, 4.09]
STEP = 300  # seconds


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh --cold-bucket 1h", binary=os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed" if TRIGGER else BIN)
    code, out = c.cli("settings --field-kind kwh=register")
    assert code == 0, out
    start = (now() // S // 86400 - 30) * 86400
    code, out = c.cli("import -", stdin="".join(f"r,meter=a kwh={v} {(start + i * STEP) * S}\n" for i, v in enumerate(VALUES)))
    assert code == 0, out
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.binary = c.binary = BIN
        n.start()
    assert soon(lambda: c.read()[0], 60)
    status, answer = c.get("/v1/energy", meter="a", field="kwh", hold="1h", from_=start * S, to=(start + 4 * 86400) * S)
    assert status == 200, answer
    got = sum(r["value"] for r in answer["rows"])
    return got <= 0.5 or any(r.get("estimated") for r in answer["rows"]), f"{got:g} kWh with {answer['breaks']} breaks, want at most 0.5"


run(case)
