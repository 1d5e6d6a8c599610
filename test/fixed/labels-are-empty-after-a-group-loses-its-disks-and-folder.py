#!/usr/bin/env python3
"""All stores lose their disks, and the bucket loses all of the first group's objects. After `recover`, reads of the labels must be refused
until they are imported again.

With TRIGGER=0 the objects stay.
"""
import glob

from rig import *
from _recovery import problems


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(2)
    assert call(c.r.url + "/v1/labels", "meter,feeder\na00,F1\n", timeout=60)[0] == 200
    time.sleep(5)
    for n in c.stores:
        n.wipe()
    time.sleep(1)
    objects = glob.glob(c.cold.dir + "/wattshed/*/1/*")
    assert objects
    for path in objects if TRIGGER else []:
        os.remove(path)
    for n in c.stores:
        n.start()
    time.sleep(8)
    code, out = c.cli("recover --group 1,2,3,4,5,6")
    assert code == 0, out
    if TRIGGER:
        assert soon(lambda: "cold_damaged" in problems(c), 20), problems(c)
        code, answer = c.get("/v1/labels", meter="a00")
        if code == 200:
            return False, f"the labels get {answer}"
        code, out = c.cli("labels import --replace -", stdin="meter,feeder\na00,F1\n")
        assert code == 0, out
    soon(lambda: c.get("/v1/labels", meter="a00")[0] == 200, 20)
    code, answer = c.get("/v1/labels", meter="a00")
    return answer.get("complete") and [row["labels"] for row in answer["rows"]] == [{"feeder": "F1"}], f"the labels get {code} {answer}"


run(case)
