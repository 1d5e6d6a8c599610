#!/usr/bin/env python3
"""A router is killed while curl downloads a CSV answer through nginx and then Varnish, both with their defaults. curl exits 0 with a part of the rows.

Promise: an answer is whole or says that it is not, through a proxy too.
TRIGGER=0 tries each of the two alone. Programs that give end_mark, as the Go client and the command line do, are not affected.
Cause: Varnish asks in HTTP/1.1, so the router streams. nginx asks Varnish in HTTP/1.0, where a closed connection is the end of the answer.
The router cannot see that hop. Needs nginx and varnishd.
"""
import random
from rig import *

ROWS = 4000 * 500


def cut_download(c: Cluster, port: int) -> tuple[int, int]:
    """Returns curl's exit status, and how many rows it got."""
    url = f"http://127.0.0.1:{port}/v1/readings?prefix=&format=csv&precision=ns&from=0&to={now()}"
    curl = spawn(["curl", "-fsS", "-o", f"{DIR}/{port}.csv", url], DIR + "/curl.log")
    # The answer cannot end while the stores stand still.
    time.sleep(0.3)
    for store in c.stores:
        store.pause()
    time.sleep(1)
    c.r.kill()
    code = curl.wait(60)
    for store in c.stores:
        store.resume()
    c.r.start()
    assert soon(lambda: c.read()[0] == ROWS, 60)
    if code != 0:
        return code, 0
    with open(f"{DIR}/{port}.csv") as f:
        rows = sum(1 for _ in f) - 1
    assert rows < ROWS, "the answer had ended before the fault"
    return code, rows


def case() -> tuple[bool, str]:
    c, at = Cluster(), now()
    for step in range(0, 500, 10):
        lines = "".join(f"r,meter=m{m} load={random.random()} {at - (step + i) * S}\n" for i in range(10) for m in range(4000))
        assert soon(lambda lines=lines: c.send(lines)[0] == 204, 60)
    servers = f"server {{ listen 127.0.0.1:8081; location / {{ proxy_pass {c.r.url}; }} }} server {{ listen 127.0.0.1:8082; location / {{ proxy_pass http://127.0.0.1:8080; }} }}"
    temps = "".join(f"{kind}_temp_path {DIR}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(DIR + "/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {DIR}/nginx.pid; error_log stderr; events {{}} http {{ access_log off; {temps} {servers} }}")
    spawn(["nginx", "-e", "stderr", "-c", DIR + "/nginx.conf"], DIR + "/nginx.log")
    varnish = spawn(["varnishd", "-F", "-j", "none", "-T", "none", "-n", DIR + "/varnish", "-a", "127.0.0.1:8080", "-b", c.r.ip + ":8086"], DIR + "/varnish.log")
    try:
        assert soon(lambda: call("http://127.0.0.1:8082/ready")[0] == 200, 30)
        ends = [cut_download(c, port) for port in ([8082] if TRIGGER else [8080, 8081])]
    finally:
        varnish.terminate()
        varnish.wait()
    return all(code != 0 for code, _ in ends), f"curl's exit status and its share of {ROWS} rows: {ends}"


run(case)
