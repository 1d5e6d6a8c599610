#!/usr/bin/env python3
"""A router that was cut off reads an import's lines by old settings, and refuses a new field for good. It is a race.

While r2 is cut off, `phase` becomes a field tag and fields are added. Three seconds later a running import sends two lines to r2, and the
cut heals. With TRIGGER=0 it heals before they are sent.

Cause: Service.StageLines parses by the view that it has. Unlike a write, it neither confirms an `invalid` nor checks the rules again.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, flags="--ignore-tags phase")
    r2 = c.routers[1]
    assert soon(lambda: c.write(via=r2)[1] == 204, 10)
    edit = call(r2.url + "/v1/edits", {"request_id": "x", "kind": "import"})[1]["edit"]
    url, at = f"{r2.url}/v1/edits/{edit}/points?piece=1", now() - 7200 * S
    assert call(url, f"r,meter=a00 load=1 {at - S}\n")[0] == 200
    cut([r2], c.stores + [c.r])
    code, out = c.cli("settings --add-fields load_L1,current --field-tags phase")
    assert code == 0, out
    if not TRIGGER:
        heal()
    time.sleep(3)
    threading.Timer(0.2, heal).start()
    code, answer = call(url, f"r,meter=a00,phase=L1 load=5 {at}\nr,meter=a01 current=2 {at}\n", timeout=40)
    say(code, answer)
    rows = c.read(at, at + 1)[2]["rows"]
    final = [r["reason"] for r in answer.get("refused", []) if not r["retryable"]]
    return not final and all(row.get("load") is None for row in rows), f"{code}, refused for good: {final}; stored: {rows}"


run(case)
