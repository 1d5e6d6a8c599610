#!/usr/bin/env python3
"""Two routers each have an nginx that passes only writes. One router is restarted. Later the other dies, and no write is stored again.

Promise: the client tries every router before it repeats one; one failed node, or a rolling restart, refuses no write.
docs/importing.md and the client's own comments allow a proxy that passes only writes.
Steps, on default settings: `wattshed write --url A,B` reads a pipe, which gets 5 lines a second. Router A gets SIGTERM, and is started
again (TRIGGER=0: it is left alone). 10 s after it is ready, router B is killed. The pipe goes on for 10 s, and ends.
Expected: all lines are stored through A.
Got: A is never tried again. Each attempt gets B's 502. After 30 s the command gives up, and the lines are not stored.
Cause: an answer of a router that is stopping, or a broken connection, marks it as failed (client/watch.go). Only a 2xx from
/ready clears that (client/routers.go), which this proxy never gives. A failed router is otherwise tried only if all have failed
(routers.go), and a proxy's prompt 502 does not mark B. So the tour starts again without A (routers.go).
Needs nginx on PATH.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2)
    a, b = c.routers
    servers = "".join(f"server {{ listen 127.0.9.{i}:80; location = /api/v2/write {{ proxy_pass {r.url}; }} location / {{ return 403; }} }}" for i, r in enumerate(c.routers, 1))
    temps = "".join(f"{kind}_temp_path {DIR}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(DIR + "/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {DIR}/nginx.pid; error_log stderr; events {{}} http {{ access_log off; {temps} {servers} }}")
    spawn(["nginx", "-e", "stderr", "-c", DIR + "/nginx.conf"], DIR + "/nginx.log")
    assert soon(lambda: call("http://127.0.9.2/ready")[0] == 403, 10)
    writer = spawn([BIN, "write", "--batch", "1", "--url", "http://127.0.9.1,http://127.0.9.2"], DIR + "/write.log", stdin=subprocess.PIPE, text=True)
    sent = 0

    def feed(seconds: int) -> None:
        nonlocal sent
        for _ in range(5 * seconds):
            print(f"r,meter=m load=1 {now()}", file=writer.stdin, flush=True)
            sent += 1
            time.sleep(0.2)
    feed(2)
    if TRIGGER:
        a.proc.terminate()
        while a.proc.poll() is None:
            feed(1)
        a.start()
    assert soon(lambda: call(a.url + "/ready")[0] == 200, 30)
    feed(10)
    b.kill()
    feed(10)
    writer.stdin.close()
    code = writer.wait(120)
    stored = c.read(via=a)[0]
    with open(DIR + "/write.log") as log:
        return code == 0 and stored == sent, f"exit {code}; {stored} of {sent} lines are stored; A is ready: {call(a.url + '/ready')[0] == 200}; {log.readlines()[-1]}"


run(case)
