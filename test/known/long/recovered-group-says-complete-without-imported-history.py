#!/usr/bin/env python3
"""The promise: an answer is whole or says that it is not, and no read shows a value that a replace has corrected.

Default settings. Three stores, with control apart.
1. Store s1 stops. History is imported into cold time, and another cold day is corrected with `import --replace`. Live points go on.
2. s2, s3 and the cold store stop. The operator starts s1, and runs `recover --without s2,s3`.
3. For as long as the cold store is away, a read of the imported day has 0 of 300 points, and says "complete":true.
4. The cold store returns. For some seconds more the corrected day is served with its old values, also as complete.

TRIGGER=0 makes the import and the correction before s1 stops.
"""
import time
from rig import DIR, S, TRIGGER, Cluster, now, run, say

from _recovery import recover_without

METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]
DAY, EACH = 86400 * S, 10
POINTS = EACH * len(METERS)


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=METERS)
    s1, s2, s3 = c.stores
    corrected = now() // DAY * DAY - 20 * DAY
    imported = corrected - 70 * DAY

    def load_day(day: int, volts: int, flags: str = "") -> None:
        with open(DIR + "/day.lp", "w") as f:
            f.writelines(f"r,meter={m} voltage={volts} {day + i * 300 * S}\n" for m in METERS for i in range(EACH))
        code, out = c.cli(f"import {flags} {DIR}/day.lp")
        assert code == 0, out

    def edit() -> None:
        load_day(imported, 230)
        load_day(corrected, 230, "--replace --yes")

    wrong: dict[str, list[str]] = {}

    def is_right(name: str, day: int) -> bool:
        """Whether a day is served rightly. Notes an answer that is complete and wrong."""
        answer = c.get("/v1/aggregate", prefix="", from_=day, to=day + DAY)[1]
        if not answer.get("complete"):
            return False
        count, total = sum(r["count"] for r in answer["rows"]), sum(r["voltage"]["sum"] for r in answer["rows"])
        if (count, total) != (POINTS, 230 * POINTS):
            wrong.setdefault(name, []).append(f"{count} of {POINTS} points and a sum of {total} for {230 * POINTS}")
        return (count, total) == (POINTS, 230 * POINTS)

    c.load(2)
    load_day(corrected, 999)
    if not TRIGGER:
        edit()
    time.sleep(3)
    s1.kill()
    time.sleep(2)
    if TRIGGER:
        edit()
    c.load(3)
    assert is_right("imported", imported) and is_right("corrected", corrected), "wrong before the fault"

    for n in s2, s3, c.cold:
        n.kill()
    s1.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    say(" ".join(out.split())[:200])

    def watch(seconds: float) -> bool:
        end = time.time() + seconds
        while time.time() < end:
            c.write()
            if all([is_right("imported", imported), is_right("corrected", corrected)]):
                return True
            time.sleep(0.1)
        return False

    watch(12)
    say("the cold store returns")
    c.cold.start()
    if not recovered:  # a `recover` that waits for the cold store keeps the promise too
        recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    mended = watch(75)
    seen = "".join(f"{len(answers)} complete answers for the {name} day were wrong. The first had {answers[0]}. " for name, answers in wrong.items())
    return not wrong, (seen or "No complete answer was wrong. ") + f"Both days were right in the end: {mended}."


run(case)
