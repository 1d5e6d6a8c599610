#!/usr/bin/env python3
"""Copies of a stopped cluster's folders run in its place, on its bucket, and take points. The original then starts again.

With --drill (TRIGGER=0), the bucket must not change outside drills/, and the original's reads are complete with no doubt.
Without it, the disks and the bucket are just as after a rollback. So a loss is declared, which must not be called proven.
"""
from _doubts import *


def objects(c: Cluster) -> dict[str, int]:
    paths = (os.path.join(folder, name) for folder, _, names in os.walk(c.cold.dir + "/wattshed") for name in names)
    return {path: os.stat(path).st_mtime_ns for path in paths}


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 1h --autopilot=false")
    c.load(8)
    time.sleep(3)
    own = len(c.acked)
    stop_and_copy(c)
    time.sleep(0.5)
    before = objects(c)
    for n in c.nodes:
        n.start(*[] if TRIGGER else ["--drill", "spring"])
    assert c.settle(60)
    c.load(5)
    time.sleep(12)
    assert c.read()[0] == len(c.acked) > own, "the drill does not work"
    if not TRIGGER:
        assert c.status()["health"] == "ok", problems(c)
        code, out = c.cli(f"backup --to {c.cold_url}/vault")
        assert code == 0, out
    power_cut(c.nodes)
    if not TRIGGER:
        after = objects(c)
        outside = {path: at for path, at in after.items() if "/drills/spring/" not in path}
        if not before or outside != before or outside == after:
            return False, f"the drill has put {len(after) - len(outside)} objects of its own, and changed {sorted(set(outside.items()) ^ set(before.items()))[:3]}"
        c.stores[0].start()
        if not soon(lambda: stopped(c.stores[:1]), 5) or not c.stores[0].log("--drill spring"):
            return False, "a folder of the drill starts without --drill"
    for n in c.nodes:
        n.put_back()
        n.start()
    _, kinds, answer = watch(c, now(), 1, 15, lambda _: False)
    seen = f"a read has {len(answer['rows'])} of the original's {own} points, the doubts {sorted(kinds)}, and lost is {answer.get('lost')}"
    unproven = bool(answer.get("lost")) and all(span["proven"] is False for span in answer["lost"])
    return len(answer["rows"]) == own and not kinds and (unproven if TRIGGER else answer["complete"]), seen


run(case)
