#!/usr/bin/env python3
"""The promise: the change feed gives every reading, late ones too, to a consumer that is away for under the hot retention.

Three stores, with control apart. The hot retention is 120 s, so that data goes cold soon.
1. A consumer follows the feed, and saves its position. Store s1 stops.
2. 30 readings arrive, nearly a hot retention late. They are acknowledged, and go cold soon after.
   The feed gives all 30 from the saved position. The consumer is away, and does not ask.
3. s2 and s3 stop. The operator starts s1, and runs `recover --without s2,s3`.
4. s2 and s3 come back on their own disks. Salvage ends, and the known loss closes by itself. Health is ok.
Then the consumer asks from its saved position, about a minute old. The answer is complete. It has none of the 30 readings,
and no `reread` range. /v1/readings has them all.

TRIGGER=0 stops s1 only after step 2.

Cause: an annex keeps its cold rows for the feed. A rebuilt group drops them, and posts no notice in their place.
It lets go of the cold store's copy of an annex whose timestamps are cold (internal/storage/catalog/stranded.go).
Salvage scans a copy's annexes only from the end of cold time (internal/role/store/recovery/salvage.go).
"""
import time
from rig import S, TRIGGER, Cluster, now, run, say, soon
from _recovery import calm, problems, recover_without

HOT = 120
METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]


def given(c: Cluster, position: int, stamp: int) -> tuple[int | None, dict]:
    """How many of the late readings a complete answer gives, as rows or under `reread`."""
    _, answer = c.get("/v1/changes", prefix="", from_=position)
    if not answer.get("complete"):
        return None, answer
    meters = {row["meter"] for row in answer["rows"] if row["time"] == stamp}
    for r in answer["reread"]:
        meters |= {m for m in METERS if r["start"] <= m and (not r["end"] or m < r["end"]) and r["from"] <= stamp < r["to"]}
    return len(meters), answer


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=METERS, flags=f"--late-window 4s --hot-retention {HOT}s --cold-bucket 2s --cold-retention 2h")
    s1, s2, s3 = c.stores
    c.load(6)
    time.sleep(6)
    _, answer = c.get("/v1/changes", prefix="", from_=now() - 30 * S)
    assert answer.get("complete"), answer
    position = answer["to"]

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    stamp = now() - (HOT - 4) * S
    assert c.write(at=stamp)[0] == len(METERS)

    def cold_rows() -> int:
        return sum("end" in row for row in c.read(stamp - 4 * S, stamp + 4 * S)[2].get("rows", []))

    assert soon(lambda: cold_rows() == len(METERS), 90), "the readings did not go cold"
    time.sleep(5)
    assert given(c, position, stamp)[0] == len(METERS), "the feed lacks them before any recovery"
    if not TRIGGER:
        s1.kill()

    s2.kill()
    s3.kill()
    s1.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    time.sleep(8)
    s2.start()
    s3.start()
    calm(c, 40)
    time.sleep(6)  # anything that was posted again has become final
    count, answer = given(c, position, stamp)
    age = (now() - position) // S
    assert age < HOT, "the consumer was away for too long"
    say("the answer:", {k: v for k, v in answer.items() if k != "rows"})
    seen = (f"From a position {age} s old, a complete answer of the feed gives {count} of {len(METERS)} late readings. "
            f"/v1/readings has {cold_rows()}. Health {c.status().get('health')}, problems {sorted(problems(c))}.")
    return count in (None, len(METERS)), seen


run(case)
