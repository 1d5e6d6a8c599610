#!/usr/bin/env python3
"""The promise: revoking a token stops what it has running.

Default settings, with credentials. The admin token `job` has four uploads of labels open on a router. Each sends a row every 5 s, as a
slow pipe does. The token is revoked. Another admin then imports a small table through that router.

Expected: the uploads end with the token, and the table is imported.
Got: the uploads go on for as long as they send a byte a minute. The import waits a minute, and gets a 503. `wattshed queries` does not
list the uploads, so only a restart of the router ends them.

Cause: an upload takes one of four turns before its body is read, and the body may take any time (internal/server/api/labels.go).
Its token is looked at again only when a batch of 24 MiB is full. The route is not among those that are reviewed
(internal/server/daemon/node.go).

TRIGGER=0: the uploads hang up when the token is revoked.
"""
from _guards import *


def case() -> tuple[bool, str]:
    c = Secure()
    assert soon(lambda: c.ask("/v1/labels", "meter,feeder\na,F1\n")[0] == 200, 30)
    token, hang_up = c.cli("token create job --scope admin")[1], threading.Event()

    def upload() -> None:
        conn = c.connect(timeout=200)
        conn.putrequest("POST", "/v1/labels")
        conn.putheader("Authorization", "Token " + token)
        conn.putheader("Content-Length", str(1 << 30))
        try:
            conn.endheaders(b"meter,feeder\n")
            while not hang_up.wait(5):
                conn.send(b"b,F2\n")
        except OSError:
            pass
        conn.close()

    for _ in range(4):
        threading.Thread(target=upload, daemon=True).start()
    time.sleep(2)
    assert c.cli("token revoke job")[0] == 0
    assert soon(lambda: c.ask("/v1/edits", token=token)[0] == 401, 10)
    if not TRIGGER:
        hang_up.set()
    time.sleep(5)
    began = time.time()
    code, answer = c.ask("/v1/labels", "meter,feeder\na,F3\n", timeout=120)
    return code == 200, f"the import got {code} after {time.time() - began:.0f} s: {answer.get('message', answer)}"


run(case)
