#!/usr/bin/env python3
"""W8, L5: at format 6 no line is stored by former tag rules. A router that missed the rise names no rules, and the leaders take its writes.

In a rolling upgrade from 8f602b28, an upgraded router is cut off before the last node restarts. The format rises, and the rules change.
TRIGGER=0 cuts it off after the rise. Needs WATTSHED_RELEASES.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import *


def upgrade(c: Cluster, n: Node) -> None:
    n.kill(signal.SIGTERM)
    n.binary = c.binary = BIN
    n.start()
    assert soon(lambda: call(n.url + "/ready")[0] == 200, 30)


def case() -> tuple[bool, str]:
    c = Cluster(3, 2, flags="--fields voltage,load,load_L1,load_L2 --ignore-tags host,phase", binary=os.environ["WATTSHED_RELEASES"] + "/8f602b28/wattshed")
    far = c.routers[1]
    assert c.write(far)[1] == 204
    for n in c.stores + [far]:
        upgrade(c, n)
        assert c.settle(60)
    assert c.write(far)[1] == 204
    taken, others = now(), [n for n in c.nodes if n != far]  # The readings are some seconds late, as behind any cut.
    if TRIGGER:
        cut([far], others)
    upgrade(c, c.r)
    assert soon(lambda: any(n.log("format=6") for n in c.control), 40), "the format did not rise"
    if not TRIGGER:
        time.sleep(2)
        cut([far], others)
    time.sleep(0.6)  # A view that was on its way may still arrive.
    code, out = c.cli("settings --field-tags phase --ignore-tags host")
    assert code == 0, out
    time.sleep(2.3)  # more than the 2 s in which a setting holds on every router

    def send(number: int) -> int:
        time.sleep(0.3 * number)
        return c.send(f"r,meter=z{number},phase=L1 load=7 {taken}\n", far)[0]

    with ThreadPoolExecutor(6) as pool:
        pending = pool.map(send, range(6))
        time.sleep(1.6)
        heal()
        statuses = list(pending)
    _, _, read = c.read(taken, taken + 1, prefix="z")
    assert read.get("complete"), read
    wrong = [row for row in read["rows"] if "load" in row]
    return not wrong, f"the statuses are {statuses}, and {len(wrong)} lines for L1 were stored as `load`"


run(case)
