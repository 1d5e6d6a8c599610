#!/usr/bin/env python3
"""A consumer that lists its meters never hears of a delete, if the meter is not among the first 4,096 that its group has of the list.

Promise: every edit reaches the feed. No fault. Only the late window is short, so that the feed is final soon.

1. Write one reading for each of 5,000 meters of one partition.
2. Follow /v1/changes with `meter=` for each of them, as the Go client's Feed.Meters does.
3. Run `wattshed delete` for the first meter, and for the last.
4. Follow on, until the position is well past both deletes. `reread` names the first meter and never the last. Every answer says `complete`.
   So the consumer keeps the erased reading for good.

With TRIGGER=0 the list has 4,000 meters. The script also passes if such a long list is refused.

Cause: the router cuts a list into parts of 4,096 meters, one for each page (internal/role/query/pages.go). A store sends notices only
with a request's first page, and picks them by that page's part of the list (internal/role/query/changes.go). The router also
reads them only from first pages (internal/role/query/changes.go).
"""
from rig import *

IDS = [f"j9{i:05}" for i in range(5000 if TRIGGER else 4000)]


def changes(c: Cluster, position: int) -> tuple[int, dict]:
    form = urllib.parse.urlencode({"meter": IDS, "from": position, "precision": "ns"}, doseq=True)
    return call(c.r.url + "/v1/changes", form, headers={"Content-Type": "application/x-www-form-urlencoded"})


def case() -> tuple[bool, str]:
    c, held, told = Cluster(flags="--late-window 4s --autopilot=false"), set(), set()
    position = now() - S
    assert c.write(meters=IDS)[0] == len(IDS)
    if (first := changes(c, position))[0] == 400:
        return True, "the list is refused: " + first[1]["message"]

    def follow(until: int) -> None:
        nonlocal position
        end = time.time() + 60
        while position < until:
            assert time.time() < end, "the feed does not move on"
            time.sleep(0.5)
            if (answer := changes(c, position)[1]).get("complete"):
                held.update(r["meter"] for r in answer["rows"])
                told.update(m for r in answer["reread"] for m in IDS if r["start"] <= m and (not r["end"] or m < r["end"]))
                position = answer["to"]

    follow(now())
    assert held == set(IDS), len(held)
    deleted = [IDS[0], IDS[-1]]
    for meter in deleted:
        code, out = c.cli(f"delete --meter {meter} --yes")
        assert code == 0, out
        assert c.get("/v1/readings", meter=meter, from_=0, to=now())[1]["rows"] == []
    follow(now() + 10 * S)
    missed = [m for m in deleted if m not in told]
    return not missed, f"the feed of {len(IDS)} listed meters told of the deletes of {[m for m in deleted if m in told]}, and missed {missed}"


run(case)
