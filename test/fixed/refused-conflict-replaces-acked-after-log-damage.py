#!/usr/bin/env python3
"""After one flipped bit in each replica's log, no value that was refused as `conflict` may replace an acknowledged one.

docs/promises.md: "A refused line is not stored by that request", and "the hot points that any copy holds are served again".

Each of the three logs is damaged in another entry, so the copies hold everything between them. The group is rebuilt from the copy
whose hole comes last. If the entries after that hole were applied without the lost one, a later batch that was refused as
`conflict` would be stored in place of the acknowledged values, which both other copies hold.

TRIGGER=0 leaves out the refused batch, with the same damage.
"""
import glob, random
from rig import *

N = 2000


def log_ends(store: Node) -> dict[str, int]:
    return {f: len(open(f, "rb").read().rstrip(b"\0")) for f in glob.glob(store.dir + "/wal/*.log")}


def middle_of_growth(before: dict[str, int], after: dict[str, int]) -> tuple[str, int]:
    file = max(after, key=lambda f: after[f] - before.get(f, 0))
    assert after[file] - before.get(file, 0) > N, (before, after)
    return file, (before.get(file, 0) + after[file]) // 2


def case() -> tuple[bool, str]:
    c = Cluster(stores=3, apart=True, flags="--autopilot=false --late-window 5m")
    assert soon(lambda: c.write()[1] == 204, 30)
    # A checkpoint would make the damage harmless, so all of this follows one directly.
    group = c.get("/v1/partitions", meter="a00")[1]["partitions"][0]["group"]
    assert soon(lambda: any(glob.glob(f"{s.dir}/groups/{group}/*run-*") for s in c.stores), 60)
    time.sleep(2)
    began = now()
    # The first write may fall in the range that is read, if the checkpoint came soon after it.
    owed = {at: 1 for meter, at in c.acked if meter == "a00" and began - 4 * S <= at <= began - S}

    def batch(number: int, low: int) -> tuple[tuple[int, dict], list[tuple[str, int]]]:
        """Sends a meter's points, and returns the answer and the middle of what that added to each log."""
        before = [log_ends(s) for s in c.stores]
        points = {began - number * S - i: low + random.random() for i in range(N)}
        answer = c.send("".join(f"r,meter=a00 voltage={value} {at}\n" for at, value in points.items()))
        if answer[0] == 204:
            owed.update(points)
        time.sleep(0.3)
        return answer, [middle_of_growth(b, log_ends(s)) for b, s in zip(before, c.stores)]

    holes = []
    for i in range(3):
        (code, _), middles = batch(1 + i, 230)
        assert code == 204
        holes.append(middles[i])
    if TRIGGER:
        (code, answer), _ = batch(3, 666)
        assert code == 422 and answer["accepted"] == 0 and [r["reason"] for r in answer["refused"]] == ["conflict"], answer
    c.load(3)

    for s in c.stores:
        s.kill()
    for file, at in holes:
        with open(file, "r+b") as f:
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1]))
    for s in c.stores:
        s.start()

    def shown() -> tuple[list[tuple[int, float]], bool | None]:
        a = c.get("/v1/readings", meter="a00", from_=began - 4 * S, to=began - S + 1)[1]
        return [(r["time"], r["voltage"]) for r in a.get("rows", [])], a.get("complete")

    assert soon(lambda: shown()[1] is not None, 60), "the group did not come back"
    held = soon(lambda: shown() == (sorted(owed.items()), True), 30)
    rows, complete = shown()
    good = len(set(rows) & set(owed.items()))
    return held, f"a read has {good} of {len(owed)} acknowledged values and {len(rows) - good} others; complete: {complete}"


run(case)
