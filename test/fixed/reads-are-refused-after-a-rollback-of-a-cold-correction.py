#!/usr/bin/env python3
"""A cold point is corrected, and all stores are then put back to before that. Reads of it must be answered within a minute.

They should give the corrected value, or declare a loss or a doubt. TRIGGER=0 makes no correction.
"""
import time
from rig import S, TRIGGER, Cluster, now, run, say, snapshot, soon

DAY = 86400 * S


def case() -> tuple[bool, str]:
    c = Cluster(form=False)
    code, out = c.cli(f"init --stores 3 --cold-url {c.cold_url} --timeout 90s")
    assert code == 0 and c.settle(60), out
    at = (now() - 40 * DAY) // DAY * DAY
    assert c.cli("import -", stdin=f"r,meter=a load=1 {at}\n")[0] == 0
    c.load(3)
    time.sleep(3)
    snapshot(c.stores)
    assert c.settle(30)
    wanted = [2 if TRIGGER else 1]
    lines = f"r,meter=a load={wanted[0]} {at}\n"
    if TRIGGER:
        code, out = c.cli("import --replace --yes -", stdin=lines)
        assert code == 0, out

    def read() -> tuple[int, dict]:
        return c.get("/v1/readings", meter="a", from_=at, to=at + 300 * S)

    assert [row["load"]["sum"] for row in read()[1]["rows"]] == wanted
    time.sleep(10)
    for n in c.stores:
        n.kill()
    for n in c.stores:
        n.put_back()
        n.start()
    if not soon(lambda: read()[0] == 200, 60):
        return False, f"after 60 s, reads are refused: {read()}"
    time.sleep(20)
    code, answer = read()
    loads = [row["load"]["sum"] for row in answer.get("rows", [])]
    say(code, answer)
    is_flagged = bool(answer.get("lost") or answer.get("doubts"))
    return code == 200 and (loads == wanted or is_flagged), f"""the acknowledged loads are {wanted}; a read gives {loads} with
        complete={answer.get('complete')} and the doubts {answer.get('doubts')}, and health is {c.status().get('health')}"""


run(case)
