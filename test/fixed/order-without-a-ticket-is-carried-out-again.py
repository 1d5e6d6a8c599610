#!/usr/bin/env python3
"""An admin's request with no ticket arrives a second time, as from a proxy that retries. It must not undo the change that was made in between,
so both copies get a 428.

With TRIGGER=0 the request has a ticket, and is carried out once.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    url = c.r.url + "/v1/settings"
    headers = {} if TRIGGER else {"Wattshed-Ticket": call(c.r.url + "/v1/ticket")[1]["ticket"]}
    shorten = {"cold_retention": 30 * 86400 * S, "allow_loss": True}
    code, answer = call(url, shorten, method="PATCH", headers=headers)
    if code != (428 if TRIGGER else 200):
        return False, f"the request gets {code} {answer}"
    assert c.cli("settings --cold-retention 1000d --yes")[0] == 0
    time.sleep(2)
    wanted = call(url)[1]["cold_retention"]
    call(url, shorten, method="PATCH", headers=headers)
    time.sleep(2)
    got = call(url)[1]["cold_retention"]
    return got == wanted, f"the cold retention was last set to {wanted}, and is {got}"


run(case)
