#!/usr/bin/env python3
"""A store that `recover --without` gave up returns with its disk, and reads say `lost` for some seconds, though nothing is missing.

Three bare nodes lose power under load, and one stays away. The operator gives the command that status names, and reads are complete and whole.
TRIGGER=0 brings the store back on an empty disk.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    c.nodes.remove(c.r)
    s1, s2, s3 = c.stores
    c.r = s1
    for n in [c.cold] + c.stores:
        n.roles += ",router" * bool(n.roles)
        n.start()
    c.form("--autopilot=false")
    c.load(4)
    assert c.write(s3)[1] == 204
    s1.pause()
    s2.pause()
    lines = "".join(f"r,meter={m} voltage=1 {now()}\n" for m in c.meters)
    call(s3.url + "/api/v2/write", lines, timeout=0.2)  # Only s3 logs this write, so it is never acknowledged.
    for n in reversed(c.stores):
        n.kill()
    s1.start()
    s2.start()
    assert soon(lambda: c.cli("recover --without s3")[0] == 0, 60)
    assert soon(lambda: c.write()[1] == 204 and (c.read(prefix="")[0] or 0) >= len(c.acked), 60), c.status().get("problems")
    if not TRIGGER:
        shutil.rmtree(s3.dir)
    s3.start()
    lost, end = [], time.time() + 20
    while time.time() < end:
        if c.get("/v1/aggregate", prefix="", from_=0, to=now())[1].get("lost"):
            lost.append(time.time())
        c.write()
        time.sleep(0.05)
    return not lost, f"reads said lost for {lost[-1] - lost[0] + 0.05 if lost else 0:.1f} s"


run(case)
