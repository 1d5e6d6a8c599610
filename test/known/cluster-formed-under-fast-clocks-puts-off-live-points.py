#!/usr/bin/env python3
"""A cluster is formed while the clocks are a month ahead, and its first points go cold. Once the clocks are mended, every live point gets a 503 for weeks.

`accept-clocks` does not help. Cluster time came from the clocks, and cold time is never opened again.
With TRIGGER=0 the clocks are right throughout.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, seen = Cluster(start=False), []
    c.cold.start()
    for n in c.nodes:
        n.start("--clock-offset", "720h" if TRIGGER else "0s")
    c.form(SHORT)
    assert c.write(at=now() + 720 * 3600 * S * TRIGGER)[1] == 204
    time.sleep(30)
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.start()
        soon(lambda: call(n.url + "/ready")[0] == 200, 5)
    for step in ("with right clocks", "after accept-clocks"):
        time.sleep(15)
        _, code, answer = c.write()
        seen.append(f"{step}, a live write gets {code} {[r['reason'] for r in answer.get('refused', [])]}")
        say(seen[-1], c.status().get("problems"))
        if code == 204:
            break
        say(c.cli("accept-clocks"))
    return code == 204, "; ".join(seen)


run(case)
