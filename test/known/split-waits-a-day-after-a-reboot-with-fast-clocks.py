#!/usr/bin/env python3
"""All machines reboot with clocks that are a day ahead for 15 s, and are then mended. A split takes effect only a day later.

Promise: a scheme change is in force within seconds. The horizon has followed the clocks, and never falls.
A reboot breaks the count of time that control keeps in its file `stopwatch`, so the script removes that.
TRIGGER=0 restarts the nodes as often, with right clocks.
"""
import pathlib
from rig import *


def set_clocks(c: Cluster, offset: str) -> None:
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.start("--clock-offset", offset)
        time.sleep(2)


def case() -> tuple[bool, str]:
    c = Cluster()
    for n in c.nodes:
        n.kill()
    for stopwatch in list(pathlib.Path(c.dir).rglob("stopwatch")):
        stopwatch.unlink()
    for n in c.nodes:
        n.start("--clock-offset", "24h" if TRIGGER else "0s")
    time.sleep(15)
    set_clocks(c, "0s")
    assert soon(lambda: c.cli("accept-clocks")[0] == 0, 30)
    partition = c.get("/v1/partitions", meter="a01")[1]["partitions"][-1]["id"]
    request = {"request_id": "split", "changes": [{"split": partition, "at": ["a02"]}]}
    assert soon(lambda: call(c.r.url + "/v1/schemes", request)[0] == 200, 30)
    wait = (call(c.r.url + "/v1/schemes?precision=ns", request)[1]["effective"] - now()) / S
    return wait < 60, f"the split is in force in {wait:.0f} s"


run(case)
