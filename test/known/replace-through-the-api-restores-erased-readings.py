#!/usr/bin/env python3
"""A program sends a month's rows again as a replace, to correct one meter. An erased customer's readings come back, and no answer says so.

The command asks first, but the API has no such consent. With TRIGGER=0 the rows leave the erased meter out.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() - 3600 * S
    assert c.write(meters=["kept", "gone"], at=at)[0] == 2
    assert c.cli("delete --meter gone --yes")[0] == 0 and c.read(prefix="gone")[0] == 0
    edit = call(c.r.url + "/v1/edits", {"request_id": "mend", "kind": "replace"})[1]["edit"]
    lines = "".join(f"r,meter={m} voltage=2 {at}\n" for m in ["kept", "gone"][: 1 + TRIGGER])
    code, sent = call(f"{c.r.url}/v1/edits/{edit}/points?piece=1", lines)
    assert code in (200, 422), sent
    ended = call(f"{c.r.url}/v1/edits/{edit}/commit", {"piece": 1, "staged": sent["staged"], "last": True})[1]
    back = c.read(prefix="gone")[0]
    assert back is not None
    return back == 0, f"{back} erased readings are back. The answers were {sent} and {ended}"


run(case)
