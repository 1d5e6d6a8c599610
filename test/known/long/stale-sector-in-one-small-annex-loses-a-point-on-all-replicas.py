#!/usr/bin/env python3
"""One stale sector on one disk replaces an acknowledged late point by a double of another, on all three replicas and for good.

Promise: one damaged disk costs no point; each point once; damaged bytes are never served.

1. A lone late point becomes an annex of about 150 bytes. Fifteen more follow, and the merge removes that file.
2. Another lone late point becomes an annex of the same size.
3. On the leader alone, that file's only sector gets the bytes of the removed file. A lost or misdirected write leaves just that.
4. Fifteen more late points follow, so the leader merges again.
5. The leader is killed. The two sound replicas must give each of the 32 points once.

All settings are the defaults. The scrub of so small a store comes round every 10 s, so the script starts again if that was first.

Cause: a page's checksum covers its offset but not its file (internal/storage/block/pages.go), and an annex is read without its hash
(internal/storage/hot/annex/set.go). The merge checks only the count and the outer times (internal/storage/catalog/annex.go).
The followers then fetch the leader's output, and drop their own sound inputs (internal/storage/hot/annex/merge.go).

TRIGGER=0 writes the file's own bytes back.
"""
import glob
from rig import *

METER = "a01"


def attempt(net: int) -> tuple[bool, str, bool]:
    """Also returns whether the store found the damage."""
    c = Cluster(net=net)
    first, sent = now() // (60 * S) * 60 * S - 7200 * S, {}
    part = next(p for p in c.partitions() if p.get("start", "") <= METER and (not p.get("end") or METER < p["end"]))

    def late(*minutes: int) -> None:
        for minute in minutes:
            sent[first + minute * 60 * S] = 200 + minute
            assert soon(lambda: c.send(f"r,meter={METER} voltage={200 + minute} {first + minute * 60 * S}\n")[0] == 204, 20)

    def leader() -> Node:
        return c.by(next(p["leader"] for p in c.partitions() if p["id"] == part["id"]))

    def annex_of(minute: int) -> str:
        pattern = f"{leader().dir}/groups/{part['group']}/annex-{first + minute * 60 * S}-{first + minute * 60 * S + 1}-*[0-9a-f]"
        assert soon(lambda: glob.glob(pattern), 70), "no checkpoint wrote the annex"
        time.sleep(1)
        return glob.glob(pattern)[0]

    late(20)
    stale = open(annex_of(20), "rb").read()
    late(*range(1, 30, 2))
    time.sleep(2)
    late(22)
    victim, file = leader(), annex_of(22)
    with open(file, "r+b") as f:
        own = f.read()
        assert len(own) == len(stale) <= 512
        f.seek(0)
        f.write(stale if TRIGGER else own)
    late(*range(0, 20, 2), *range(24, 34, 2))
    time.sleep(5)
    found = bool(victim.log("found damage"))
    victim.kill()
    answers = []
    assert soon(lambda: answers.append(c.get("/v1/readings", meter=METER, from_=first, to=first + 3600 * S)[1]) or answers[-1].get("complete"), 40)
    times = [r["time"] for r in answers[-1]["rows"] if sent.get(r["time"]) == r["voltage"]]
    missing = [(t - first) // (60 * S) for t in sent if t not in times]
    doubled = [(t - first) // (60 * S) for t in sent if times.count(t) > 1]
    total = c.get("/v1/aggregate", meter=METER, from_=first, to=first + 3600 * S)[1]["rows"][0]["voltage"]["sum"]
    seen = f"without {victim.name}, a complete read lacks minutes {missing} and doubles {doubled}; the sum is {total}, and {sum(sent.values())} was sent"
    for n in c.nodes:
        n.kill()
    return not missing and not doubled and total == sum(sent.values()), seen, found


def case() -> tuple[bool, str]:
    for net in 1, 2, 3:
        held, seen, found = attempt(net)
        say(seen, "; the store found the damage" * found)
        if not held or not found:
            break
    return held, seen


run(case)
