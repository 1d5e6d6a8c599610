#!/usr/bin/env python3
"""`import --replace` of a reading at 10:02 drops the stored one of 10:01, if the release c330190e summarized that bucket.

Its summaries have no stamps, so equal counts are taken for the same points. A clear refusal passes.
With TRIGGER=0 this program makes the summaries. Needs $WATTSHED_RELEASES.
"""
import os, signal, time
from rig import BIN, DIR, S, TRIGGER, Cluster, run

DAY = 86400


def load(c: Cluster, text: str, *flags: str) -> tuple[int, str]:
    with open(f"{DIR}/rows.csv", "w") as f:
        f.write(text)
    return c.cli(["import", f"{DIR}/rows.csv", *flags])


def case() -> tuple[bool, str]:
    c = Cluster(binary=os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed" if TRIGGER else BIN)
    assert c.cli("settings --add-fields kwh --field-kind kwh=register --field-kind load=power")[0] == 0
    time.sleep(2)
    ten = (int(time.time()) // DAY - 30) * DAY + 10 * 3600
    code, out = load(c, "meter,time,load,kwh\n" + "".join(f"a00,{ten + 60 + 900 * i},2,{500 + i / 2}\n" for i in range(-4, 1)))
    assert code == 0, out
    c.binary = BIN
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.binary = BIN
        n.start()
    assert c.settle(60)
    time.sleep(10)  # Control raises the format.
    code, out = load(c, f"meter,time,kwh\na00,{ten + 120},500.07\n", "--replace", "--yes")
    span = {"meter": "a00", "from_": (ten - 3600) * S, "to": (ten + 900) * S}
    rows = c.get("/v1/readings", **span)[1]["rows"]
    count, at_ten = sum(r["kwh"]["count"] for r in rows), next(r["kwh"] for r in rows if r["time"] == ten * S)
    held = count == (6 if code == 0 else 5) and at_ten["min"] == 500
    return held, f"exit {code}; {count} register readings; the bucket of 10:00 has {at_ten}. {out}"


run(case)
