#!/usr/bin/env python3
"""The site's clocks are a year ahead for some seconds, and an import stores one reading that they stamped.
The clocks are mended. From then on that group's late readings, corrections and deletes, of any meter, are missing from the change
feed, whose answers are complete. They are posted a year ahead. The late window is short only to save time.
TRIGGER=0 has the same wrong clocks and row, but writes it in place of importing it."""
from rig import *

YEAR = 8760 * 3600 * S


def restart(c: Cluster, offset: str) -> None:
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        n.start("--clock-offset", offset)


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s")
    assert c.write()[1] == 204
    restart(c, "8760h")
    row = f"r,meter=a00 voltage=1 {now() + YEAR}\n"
    assert soon(lambda: c.write(meters=["a09"], at=now() + YEAR)[1] == 204, 60)
    code, out = c.cli(("import" if TRIGGER else "write") + " --precision ns -", stdin=row)
    assert code == 0, out
    restart(c, "0s")
    assert soon(lambda: c.write(meters=["a09"])[1] == 204, 60)
    time.sleep(10)
    at = now() // S * S
    assert c.write(meters=["a02", "a03"], at=at)[1] == 204
    feed = lambda since: c.get("/v1/changes", prefix="a0", from_=since)[1]
    assert soon(lambda: feed(at).get("to", 0) > at, 90)
    first = feed(at)
    assert {"a02", "a03"} <= {r["meter"] for r in first["rows"]}
    assert c.write(meters=["a01"], at=now() - 7200 * S)[1] == 204
    assert c.cli("import --replace --yes --precision ns -", stdin=f"r,meter=a03 voltage=2 {at}\n")[0] == 0
    assert c.cli("delete --meter a02 --yes --to " + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at // S + 1)))[0] == 0
    until = now() + 15 * S
    assert soon(lambda: feed(first["to"]).get("to", 0) > until, 90)
    a = feed(first["to"])
    assert a["complete"]
    got = [sum(r["meter"] == m for r in a["rows"]) for m in ("a01", "a03")] + [len(a["reread"])]
    return got == [1, 1, 1], f"health {c.status()['health']}; the feed, complete to 15 s later, has {got} of the late reading, the correction and the delete"


run(case)
