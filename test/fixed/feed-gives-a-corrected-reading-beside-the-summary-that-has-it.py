#!/usr/bin/env python3
"""The promise (docs/promises.md and docs/changes.md): a consumer that follows the manual's steps has each reading once. A move has divided one of a
meter's buckets between two groups. The first makes its part cold while the second's stores cannot reach the bucket. The hot retention is then
lengthened, so the second part stays hot. One replace corrects the whole bucket, and the consumer reads it afresh as one summary of both parts.
A second replace corrects a reading of the hot part, which the feed must not give as a row alone.

Right: the consumer ends with the count and the sum that a read gives. With TRIGGER=0 both parts go cold, and the second replace is refused.
"""
import time
from rig import S, TRIGGER, Cluster, cut, heal, now, run, soon

BUCKET = 10 * S


def totals(rows: list[dict]) -> tuple[int, float]:
    return sum(r.get("count", 1) for r in rows), sum(r["load"]["sum"] if "end" in r else r["load"] for r in rows)


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, flags="--late-window 3s --hot-retention 20s --cold-bucket 10s --cold-retention 1h --lead 2s --autopilot=false")
    assert c.cli("import", stdin=f"r,meter=b00 load=5 {now() - 600 * S}\n")[0] == 0  # The first import of history needs every group's bucket.
    owners = lambda: sorted(c.get("/v1/partitions", meter="a00")[1]["partitions"], key=lambda p: p["from"])
    old = owners()[-1]
    time.sleep((S - now()) % BUCKET / S)
    start = now() // BUCKET * BUCKET
    assert c.cli(f"move {old['id']} --to {next(n.name for n in c.stores if n.name not in old['replicas'])}")[0] == 0
    assert soon(lambda: owners()[-1]["group"] != old["group"] and owners()[-1]["leader"], 8) and start + S < owners()[-1]["from"] < start + 8 * S
    old, new = owners()[-2:]
    assert old["leader"] not in new["replicas"]
    early, late = start + S // 2, start + 9 * S
    time.sleep(max(0, late - now()) / S)
    assert c.send(f"r,meter=a00 load=1 {early}\nr,meter=a00 load=2 {late}\n")[0] == 204
    held, position = {}, start

    def follow() -> None:
        """The manual's loop, until it has all that was posted up to now."""
        nonlocal held, position
        end = now() + S
        while position < end:
            time.sleep(0.5)
            code, answer = c.get("/v1/changes", meter="a00", from_=position)
            assert answer.get("complete"), answer
            held |= {r["time"]: r for r in answer["rows"]}
            for span in answer["reread"]:
                code, fresh = c.get("/v1/readings", meter="a00", from_=span["from"], to=span["to"])
                assert fresh.get("complete") and not span.get("erased"), fresh
                held = {t: r for t, r in held.items() if not span["from"] <= t < span["to"]} | {r["time"]: r for r in fresh["rows"]}
            position = answer["to"]

    if TRIGGER:
        cut([c.by(name) for name in new["replicas"]], [c.cold])
    while not any("end" in r for r in c.get("/v1/readings", meter="a00", from_=start, to=new["from"])[1].get("rows", [])):
        follow()
        assert now() < start + 90 * S, "the first part did not go cold"
    follow()
    assert c.cli("settings --hot-retention 10m")[0] == 0
    time.sleep(2)
    heal()
    code, out = c.cli("import --replace --yes", stdin=f"r,meter=a00 load=10 {early}\nr,meter=a00 load=20 {late}\n", timeout=60)
    assert code == 0, out
    follow()
    code, out = c.cli("import --replace --yes", stdin=f"r,meter=a00 load=300 {late}\n")
    for _ in range(3):
        follow()
    got, want = totals(list(held.values())), totals(c.read(prefix="a00")[2]["rows"])
    return got == want, f"the second replace exits {code}; the consumer has the count and sum {got}, and a read gives {want}"


run(case)
