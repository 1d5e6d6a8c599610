#!/usr/bin/env python3
"""The promise: a bucket's URL may hold no password. One that does is refused, and the log of admins' actions leaves refused bodies out.

Default settings. Two of the three stores are paused, so no group answers. An admin runs
`wattshed export http://lake:PASSWORD@HOST/lake`, which is the usual way to give a key to other tools.

Expected: a 400 at once, and the password in no log.
Got: the router answers 200 with the export's progress, and logs the whole request, password included, for each poll.

Cause: the coordinator looks at the URL only after every group has answered (internal/server/bulkexport/coordinator.go).
A poll that comes before that is a 200 after 2 s, and the body of a 200 is logged (internal/server/api/audit.go).

TRIGGER=0: no store is paused.
"""
from _guards import *

PASSWORD = "s3cr3tPassw0rd"


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    assert soon(lambda: c.write()[1] == 204, 20)
    if TRIGGER:
        for n in c.stores[1:]:
            n.pause()
        assert soon(lambda: sum(n["state"] == "down" for n in c.status()["nodes"]) == 2, 30)
    url = c.cold_url.replace("//", f"//lake:{PASSWORD}@") + "-lake"
    code, said = c.cli(f"export {url} --from 1h --to now --patience 5s", timeout=90)
    logged = [(n.name, line) for n in c.nodes for line in n.log(PASSWORD)]
    return not logged, f"exit {code}: {said[-160:]}; {len(logged)} log lines have the password: {logged[:1]}"


run(case)
