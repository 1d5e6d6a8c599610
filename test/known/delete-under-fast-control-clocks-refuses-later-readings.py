#!/usr/bin/env python3
"""A delete "up to the present", made while control's clocks are ahead, still refuses the meter's later readings for good.

Promises (docs/promises.md): "A delete up to the present refuses no reading that is taken after it has returned", and
"A jump of control's clocks, ahead or back, refuses no live point". Default settings. Collectors and the router have right clocks.
 CASE=day (default): three nodes with control and store, and a router. Two clocks go a day ahead for 20 s, and are mended.
 CASE=small: control apart. Two of seven clocks, c1's and c2's, are 9 s ahead.
 CASE=stop: control apart. All nodes have restarted lately. Two of seven clocks go a day ahead, and are mended.
TRIGGER=0 has the same clocks, but deletes before they go wrong.
Cause: endOfDelete (internal/role/control/edits.go) ends at Keeper.Eager + 4 s, which takes control's jump at once unless *most* nodes deny it,
and never below Live, which follows 10 s at once. The router then waits only 4 s, since it subtracts that jump (role/edits/service.go, erase).
"""
from rig import *

CASE = os.environ.get("CASE", "day")


def case() -> tuple[bool, str]:
    c = Cluster(apart=CASE != "day")
    c.load(1)
    if CASE == "stop":
        for n in c.nodes:
            n.kill()
        for n in c.nodes:
            n.start()
        assert soon(lambda: c.write()[1] == 204, 40)

    def set_clocks(offset: str) -> None:
        for n in c.control[:2]:
            n.kill(signal.SIGTERM)
            n.start("--clock-offset", offset)
            assert soon(lambda: call(n.url + "/ready")[0] == 200, 30)
            time.sleep(1)

    def delete() -> int:
        code, out = c.cli("delete --yes --meter a01")
        say("delete:", code, out)
        return code

    if not TRIGGER:
        assert delete() == 0
    set_clocks("9s" if CASE == "small" else "24h")
    time.sleep(0 if CASE == "small" else 12)
    say("health:", c.status().get("health"))
    if TRIGGER and delete():
        return True, "the delete is refused"
    if CASE != "small":
        set_clocks("0s")
        time.sleep(20)
    assert soon(lambda: c.write(meters=["a02"])[1] == 204, 20)
    _, code, answer = c.write(meters=["a01"])
    return code == 204, f"a later reading gets {code} {answer}; health is {c.status().get('health')}; {c.cli('edits')[1]}"


run(case)
