#!/usr/bin/env python3
"""A drill at the cluster's addresses and on its bucket deletes a meter. One real store comes back, and `recover` rebuilds control and
the groups from it. It must refuse until the delete is named, and once that is dropped every reading must stay.

With TRIGGER=0 the drill deletes nothing.
"""
from rig import *
from _recovery import asked, flagged, problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(3)
    lines = "".join(f"r,meter={meter} voltage=2 {now() - 30 * 86400 * S}\n" for meter in ("a00", "a01"))
    assert soon(lambda: c.cli("import -", stdin=lines)[0] == 0, 30)
    time.sleep(2)
    before = c.read(prefix="a00")[0]
    assert before
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        subprocess.run(["cp", "-a", n.dir, n.dir + ".old"], check=True)
        n.start()
    assert soon(lambda: c.read(prefix="a00")[0] == before, 30)
    if TRIGGER:
        assert soon(lambda: c.cli("delete --meter a00 --yes")[0] == 0, 20)
    time.sleep(5)
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        n.put_back()
        if n.name not in ("s2", "s3"):
            n.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3", orders="drop")
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(10)
    assert soon(lambda: c.read(prefix="a00")[0] is not None, 20), (c.read(prefix="a00")[1:], c.status().get("problems"))
    after = c.read(prefix="a00")[0]
    return after == before and not flagged(c.read(prefix="a00")[2]), f"a complete read has {after} of {before} readings; problems: {sorted(problems(c))}"


run(case)
