#!/usr/bin/env python3
"""With credentials, control is recovered from a store that missed a revocation and a delete. Of the survivors only a router knows them, and
it is not believed. Once they are taken the token must be refused, before the other stores return and after.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import subprocess, time
from rig import BIN, TRIGGER, run, soon
from _guards import Secure
from _recovery import asked, calm, recover_without


def case() -> tuple[bool, str]:
    c = Secure()
    s1, s2, s3 = c.stores
    made = subprocess.run([BIN, "token", "create", "leaked", "--scope", "admin", "--url", c.r.url], capture_output=True, text=True, check=True)
    leaked = made.stdout.split()[0]
    assert soon(lambda: c.ask("/v1/edits", token=leaked)[0] == 200, 10)
    c.load(3)
    time.sleep(2)

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    for command in "token revoke leaked", "delete --meter a00 --yes":
        code, out = c.cli(command)
        assert code == 0, out
    assert soon(lambda: c.ask("/v1/edits", token=leaked)[0] == 401, 10)
    time.sleep(5)
    if not TRIGGER:
        s1.kill()

    s2.kill()
    s3.kill()
    c.up(s1)
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(5)
    assert c.ask("/v1/edits", token=leaked)[0] == 401
    c.up(s2)
    c.up(s3)
    calm(c, 90)
    code, erased = c.ask("/v1/edits", token=leaked)[0], c.read(prefix="a00")[0]
    return code == 401 and erased == 0, f"With every disk back, the revoked token gets {code} on an admin's call. A complete read has {erased} erased readings. Health {c.status().get('health')}."


run(case)
