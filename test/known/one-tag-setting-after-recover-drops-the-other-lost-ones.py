#!/usr/bin/env python3
"""Control is recovered from a store that missed a change of --measurements. The operator sets --ignore-tags, and the other stores return.
The lost setting is not taken back, and lines that were stored before are refused for good.

Promise: as each node returns, control takes back its settings, but for those changed since. TRIGGER=0 does not set --ignore-tags.
"""
from rig import *
from _recovery import problems


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(1)
    s1.kill()
    assert soon(lambda: c.cli("settings --measurements r,solar")[0] == 0, 15)
    assert soon(lambda: c.send(f"solar,meter=a01 load=1 {now()}")[0] == 204, 10)
    time.sleep(2)
    for n in [s2, s3, old_router]:
        n.kill()
    s1.start()
    new_router.start()
    c.r = new_router
    assert soon(lambda: c.cli("recover --control")[0] == 0, 30)
    assert soon(lambda: "orders_in_doubt" in problems(c), 10)
    assert not TRIGGER or soon(lambda: c.cli("settings --ignore-tags host,topic")[0] == 0, 15)
    s2.start()
    s3.start()
    assert soon(lambda: not problems(c) & {"orders_in_doubt", "no_status"} and c.write()[1] == 204, 40), problems(c)
    time.sleep(3)
    code, answer = c.send(f"solar,meter=a01 load=1 {now()}")
    return code == 204, f"a line of the second measurement gets {code} {answer.get('message')}; problems: {sorted(problems(c))}"


run(case)
