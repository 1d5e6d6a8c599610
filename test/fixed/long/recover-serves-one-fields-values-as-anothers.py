#!/usr/bin/env python3
"""Control is recovered from a store that missed a new field. Once that order is taken, salvage must bring the field's values back under its name.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import time
from rig import TRIGGER, now, run, say
from _recovery import asked, calm, leave_first_store, problems, recover_without, with_spare_router


def case() -> tuple[bool, str]:
    c = with_spare_router()
    s1 = c.stores[0]
    c.load(2)

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    code, out = c.cli("settings --add-fields kwh")
    assert code == 0, out
    time.sleep(3)
    for _ in range(10):
        code, answer = c.send(f"r,meter=k1 voltage=230,kwh=12345 {now()}")
        assert code == 204, answer
    time.sleep(3)
    if not TRIGGER:
        s1.kill()

    lost = leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(5)
    for n in lost:
        n.start()
    calm(c, 90)

    count, _, answer = c.read(prefix="k1")
    lacking = sum("kwh" not in row for row in answer["rows"]) + 10 - count if count is not None else 0
    say("with every disk back:", answer.get("rows", [])[:1], "complete:", answer.get("complete"), "fields:", c.get("/v1/fields")[1].get("fields"))
    say("adding a field:", c.cli("settings --add-fields current")[0])
    time.sleep(3)
    _, _, answer = c.read(prefix="k1")
    false = sum("current" in row for row in answer.get("rows", []))
    seen = (f"{lacking} of 10 readings lack their kwh in a complete answer. After another field is added, {false} have a current: "
            f"{answer.get('rows', [])[:1]}, complete={answer.get('complete')}. Health {c.status().get('health')}, problems {sorted(problems(c))}.")
    return not lacking and not false, seen


run(case)
