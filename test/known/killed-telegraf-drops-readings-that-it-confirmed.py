#!/usr/bin/env python3
"""Telegraf on the supplied file answers 204 before the readings are on its disk, so a crash drops them for good.

Promise: a sender repeats a request only if its answer is not 204, so a reading that got one must be stored.
Steps: three times, 300 readings are posted. After the 204 Telegraf is killed, and started again.
Expected: all 900 are stored.
Got: the last hundred or more of each request, which were still in Telegraf's queues, are missing.

TRIGGER=0: Telegraf gets SIGTERM instead. Needs Telegraf on PATH.
"""
from rig import *

URL, COUNT = "http://127.0.0.1:8094/telegraf", 300
CONFIG = os.path.dirname(os.path.abspath(__file__)) + "/../../deploy/telegraf.conf"


def start(c: Cluster) -> subprocess.Popen:
    proc = spawn(["telegraf", "--config", CONFIG], DIR + "/telegraf.log", env={"PATH": os.environ["PATH"], "TELEGRAF_STATE": DIR, "WATTSHED_URL": c.r.url})
    assert soon(lambda: call(URL, "[]")[0] == 204, 30), open(DIR + "/telegraf.log").read()
    return proc


def send(prefix: str, count: int) -> None:
    readings = [{"meter": f"{prefix}{i:03}", "time": now() // 10**6, "voltage": 230.1} for i in range(count)]
    assert call(URL, json.dumps(readings), timeout=60)[0] == 204


def case() -> tuple[bool, str]:
    c = Cluster()
    for turn in range(3):
        telegraf = start(c)
        send(f"m{turn}/", COUNT)
        telegraf.send_signal(signal.SIGKILL if TRIGGER else signal.SIGTERM)
        telegraf.wait(30)
    start(c)
    send("last", 1)
    assert soon(lambda: c.read(prefix="last")[0] == 1, 30), "Telegraf does not deliver"
    soon(lambda: c.read(prefix="m")[0] == 3 * COUNT, 10)
    stored = c.read(prefix="m")[0]
    return stored == 3 * COUNT, f"{stored} of the {3 * COUNT} readings that got a 204 are stored"


run(case)
