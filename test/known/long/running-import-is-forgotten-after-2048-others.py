#!/usr/bin/env python3
"""A running import that keeps getting calls is dropped from the record once 2,048 later ones have begun. Default settings.
TRIGGER=0 makes only 2,000 others."""
from rig import *
from concurrent.futures import ThreadPoolExecutor


def case() -> tuple[bool, str]:
    c = Cluster()
    url, old = c.r.url + "/v1/edits", now() - 30 * 86400 * S
    long = call(url, {"request_id": "history", "kind": "import"})[1]["edit"]

    def small(i: int) -> None:
        for _ in range(20):
            code, a = call(url, {"request_id": f"file-{i}", "kind": "import"})
            if code == 200 and call(f"{url}/{a['edit']}/points?piece=1", f"r,meter=b{i} voltage=1 {now() - 3600 * S}\n")[0] in (200, 409) \
                    and call(f"{url}/{a['edit']}/commit", {"piece": 1, "staged": 0, "last": True})[0] == 200:
                return
        raise RuntimeError(a)

    staged = 0
    for first in range(0, 2100 if TRIGGER else 2000, 100):
        code, a = call(f"{url}/{long}/points?piece=1", f"r,meter=a00 voltage=1 {old + first * 60 * S}\n")
        assert code == 200, a
        staged += a["staged"]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(small, range(first, first + 100)))
    for _ in range(30):
        code, a = call(f"{url}/{long}/commit", {"piece": 1, "staged": staged, "last": True})
        if code not in (200, 503) or a.get("done"):
            break
    listed = [e["state"] for e in call(url)[1]["edits"] if e.get("request_id") == "history"]
    return code == 200, f"the commit of {staged} staged points got {code} {a}; the record has it as {listed}; {c.read(prefix='a')[0]} points are stored"


run(case)
