#!/usr/bin/env python3
"""The promise: every edit is on record with its token, and each admin's change is logged with the token's name.

Default settings, with credentials. The admin token `alice` begins a replace, and sends a row. The admin token `bob` sends a new value for a stored
reading to that edit, whose number `wattshed edits` shows while it runs.

Expected: bob is refused, or the record or a log names him.
Got: the reading changes. The record and the feed say that alice's edit did it. No log of any node has bob's name.

Cause: an edit takes points from any admin token (internal/role/control/editlog/editlog.go). Those calls are left out of the
log on the router (internal/server/api/audit.go) and on the stores (internal/server/daemon/access.go).

TRIGGER=0: bob begins a replace of his own.
"""
from _guards import *


def case() -> tuple[bool, str]:
    c = Secure()
    alice, bob = [c.cli(f"token create {name} --scope admin")[1] for name in ("alice", "bob")]
    at = now() - 3600 * S
    assert soon(lambda: c.send(f"r,meter=a01 load=100 {at}")[0] == 204, 20)
    logged = lambda: sum(len(n.log("bob")) for n in c.nodes)
    time.sleep(1)
    before, owner = logged(), alice if TRIGGER else bob
    code, begun = c.ask("/v1/edits", json.dumps({"request_id": "x", "kind": "replace"}), owner)
    assert code == 200, begun
    assert c.ask(f"/v1/edits/{begun['edit']}/points?piece=1", f"r,meter=b01 load=5 {at}", owner)[0] == 200
    time.sleep(1)
    code, _ = c.ask(f"/v1/edits/{begun['edit']}/points?piece=1", f"r,meter=a01 load=1 {at}", bob)
    value = c.get("/v1/readings", meter="a01", from_=at, to=at + 1)[1]["rows"][0]["load"]
    time.sleep(2)
    record = c.ask("/v1/edits")[1]["edits"]
    named = "bob" in json.dumps(record) or logged() > before
    return value == 100 or named, f"bob's call got {code}, and the reading is {value}; the record has {[e['token'] for e in record]}; new log lines with bob: {logged() - before}"


run(case)
