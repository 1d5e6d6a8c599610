#!/usr/bin/env python3
"""No answer has a Cache-Control header, so a proxy with a default lifetime keeps it. Behind Varnish with no configuration at all, a repeated GET
lacks acknowledged points and shows erased ones for 2 minutes, and says "complete":true. (Requests with an Authorization header pass by its cache.)

Promise: "through a proxy too".
With TRIGGER=0 Varnish runs with a default lifetime of 0. Cause: internal/server/api/handler.go, guarded, sets no Cache-Control: no-store. Needs varnishd.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now()
    varnish = spawn(["varnishd", "-F", "-j", "none", "-T", "none", "-n", DIR + "/varnish", "-a", "127.0.0.1:8080", "-b", c.r.ip + ":8086", *["-t", "0"] * (not TRIGGER)], DIR + "/varnish.log")
    try:
        assert soon(lambda: call("http://127.0.0.1:8080/ready")[0] == 200, 30), open(DIR + "/varnish.log").read()
        read = lambda base: call(f"{base}/v1/readings?prefix=&precision=ns&from={at}&to={at + 3600 * S}")[1]
        assert c.write(meters=["erased"])[0] == 1 and len(read("http://127.0.0.1:8080")["rows"]) == 1
        assert c.write(meters=["new"])[0] == 1 and c.cli("delete --meter erased --yes")[0] == 0
        time.sleep(15)
        direct, proxied = read(c.r.url), read("http://127.0.0.1:8080")
    finally:
        varnish.terminate()
        varnish.wait()
    assert [r["meter"] for r in direct["rows"]] == ["new"]
    return proxied["rows"] == direct["rows"], f"15 s after a write and a delete, the proxy answers {proxied}"


run(case)
