#!/usr/bin/env python3
"""The promise: a rebuilt group takes back what the cold store has, no repair undoes a correction, and a short answer says so.

Three stores, with control apart. The settings are short, so that time goes cold soon and a leader changes its catalog often.
1. Store s1 is cut off from s2 and s3, and stops 2 s later.
2. Live points go cold. History is imported, and other cold time is corrected with `import --replace`. The cold store has it all.
3. s2 and s3 stop. The operator starts s1, and runs `recover --without s2,s3`. Then s2 and s3 come back on their own disks.
The groups that s1 led never take back what went cold in step 2, nor the import. They serve the values from before the correction.

TRIGGER=0 stops s1 in good order, with no cut.
"""
import signal, time
from rig import DIR, S, TRIGGER, Cluster, cut, heal, now, run, say, soon

from _recovery import problems, recover_without

METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]
EACH = 10


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=METERS, flags="--late-window 2s --hot-retention 2s --cold-bucket 250ms --cold-retention 3h")
    s1, s2, s3 = c.stores
    began = now() // S * S
    corrected, imported = began - 3600 * S, began - 7200 * S

    def load_history(start: int, volts: int, flags: str = "") -> None:
        with open(DIR + "/history.lp", "w") as f:
            f.writelines(f"r,meter={m} voltage={volts} {start + i * S}\n" for m in METERS for i in range(EACH))
        code, out = c.cli(f"import {flags} {DIR}/history.lp")
        assert code == 0, out

    c.load(3)
    load_history(corrected, 999)
    c.load(7)
    assert soon(lambda: any(p["leader"] == "s1" for p in c.partitions()), 30), "s1 leads nothing"
    time.sleep((0.65 - time.time()) % 1)  # so that a change of the catalog falls in the half second for which a cut-off leader still leads
    if TRIGGER:
        cut([s1], [s2, s3])
    c.load(2)
    s1.kill(signal.SIGKILL if TRIGGER else signal.SIGTERM)
    heal()
    load_history(imported, 230)
    load_history(corrected, 230, "--replace --yes")
    c.load(12)
    history = EACH * len(METERS)
    spans = {"imported": (imported, imported + EACH * S, history, 230 * history), "corrected": (corrected, corrected + EACH * S, history, 230 * history),
             "live": (began, (now() // S + 1) * S, len(c.acked), len(c.acked))}
    time.sleep(1)

    def wrong() -> list[str]:
        found = []
        for name, (start, end, count, total) in spans.items():
            code, answer = c.get("/v1/aggregate", prefix="", from_=start, to=end)
            rows = answer.get("rows", [])
            got = sum(r["count"] for r in rows), sum(r["voltage"]["sum"] for r in rows)
            # A live point may be stored though its answer was lost.
            if got[0] < count or name != "live" and got != (count, total):
                found.append(f"The {name} time has {got[0]} of {count} points, and a sum of {got[1]} for {total}: HTTP {code}, complete={answer.get('complete')}.")
        return found

    assert not wrong(), "wrong before the fault"
    s2.kill()
    s3.kill()
    s1.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    c.load(4)
    s2.start()
    s3.start()
    soon(lambda: c.write() and not wrong(), 30)
    say(c.cli("histories")[1][:300])
    found = wrong()
    return not found, f"Every disk is back. {' '.join(found) or 'All points are served rightly.'} Problems: {sorted(problems(c))}."


run(case)
