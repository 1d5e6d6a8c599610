#!/usr/bin/env python3
"""A cluster with --insecure serves a page whose own name has been pointed at a router.

Promise: a page on another site cannot use a cluster through a browser.
Steps: the router has --insecure (the trigger). It gets a write with the headers that a browser sends for a page of
rebound.example, once that name leads to the router. No name is looked up, and no browser is used.
Expected: 403, as without --insecure.
Got: 204, and the point is stored.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    for n in [c.cold, *c.nodes]:
        n.start(*["--insecure"] * (TRIGGER and n is c.r))
    c.form()
    assert c.write()[1] == 204
    page = {"Host": "rebound.example:8086", "Origin": "http://rebound.example:8086"}
    code, _ = call(c.r.url + "/write", f"r,meter=page voltage=1 {now()}", headers=page)
    return code == 403, f"the page's write got {code}"


run(case)
