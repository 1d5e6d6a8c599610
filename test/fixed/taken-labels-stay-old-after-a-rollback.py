#!/usr/bin/env python3
"""All disks go back to before an import of labels, and the operator takes that order. Reads must use the new labels, or say that they cannot.

Promise: a taken order is in force at once. With TRIGGER=0 the disks are copied after the import.
"""
from rig import *
from _recovery import lacked_orders, problems


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s")
    assert c.cli("labels import -", stdin="meter,feeder\na00,F1\n")[0] == 0
    c.load(2)
    time.sleep(3)
    if TRIGGER:
        snapshot(c.nodes)
    assert c.cli("labels import -", stdin="meter,feeder\na00,F2\n")[0] == 0
    time.sleep(3)
    if not TRIGGER:
        snapshot(c.nodes)
    for n in c.nodes:
        n.kill()
        n.put_back()
    for n in c.nodes:
        n.start()
    if TRIGGER:
        assert soon(lambda: "orders_in_doubt" in problems(c), 30), "the order was not missed"
        code, out = c.cli("recover --take " + ",".join(lacked_orders(c)))
        assert code == 0, out
    time.sleep(15)
    c.cli("recover --accept-loss")
    time.sleep(3)
    answer = c.get("/v1/readings", label="feeder:F2", from_=0, to=now())[1]
    certain = answer.get("complete") and not answer.get("doubts")
    return bool(answer.get("rows") or TRIGGER and not certain), f"a read of F2 has {len(answer.get('rows', []))} rows, and is certain: {bool(certain)}"


run(case)
