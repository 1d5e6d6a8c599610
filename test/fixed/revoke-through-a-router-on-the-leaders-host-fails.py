#!/usr/bin/env python3
"""`revoke HOST` goes through a router on that host, which also has control's leader. The command must succeed.

The members shut out the whole host, and so would cut off the router before it could repeat the order to their new leader.
That router refuses, and the command turns to the other members.
With TRIGGER=0 the router is on another host.
"""
from rig import *
from _guards import Secure


def case() -> tuple[bool, str]:
    c = Secure()
    nodes = lambda: {n["name"]: n for n in c.status()["nodes"]}
    leader = next(n for n in c.control if nodes()[n.name]["control_leader"])
    subprocess.run([BIN, "credentials", "--out", c.secrets, "--roles", "control,store,router", leader.ip], check=True, capture_output=True)
    spawn([BIN, "node", "--name", "own", "--roles", "router", "--http", leader.ip + ":8087", "--listen", leader.ip + ":7087", "--dir", c.dir + "/own",
           "--control", ",".join(n.ip + ":7086" for n in c.control), "--credentials", f"{c.secrets}/hosts/{leader.ip}"], c.dir + "/own.log")
    assert soon(lambda: nodes().get("own", {}).get("state") == "up", 20) and nodes()[leader.name]["control_leader"]
    time.sleep(1)
    done = subprocess.run([BIN, "revoke", leader.ip, "--url", f"https://{leader.ip}:8087" if TRIGGER else c.r.url], capture_output=True, text=True)
    return done.returncode == 0, done.stdout + done.stderr


run(case)
