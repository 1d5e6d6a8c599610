#!/usr/bin/env python3
"""A router's connection ends while curl downloads a CSV answer through nginx and then Varnish, both with their defaults. curl must fail.

Varnish asks in HTTP/1.1, and nginx asks Varnish in HTTP/1.0, where a closed connection is the end of the answer. The router cannot see that hop.
A relay in front of the router closes after the first megabyte, as the router's death would. TRIGGER=0 tries each of the two proxies alone.
Needs nginx and varnishd.
"""
import random, socket, threading
from rig import *

CUT = 1 << 20
cuts = []


def relay(listener: socket.socket, router: str) -> None:
    while True:
        with listener.accept()[0] as proxy, socket.create_connection((router, 8086)) as upstream:
            upstream.sendall(proxy.recv(1 << 16))
            passed = 0
            while passed < CUT and (data := upstream.recv(1 << 16)):
                proxy.sendall(data)
                passed += len(data)
            cuts.append(passed)
            time.sleep(1)  # The proxies pass on what they have.


def cut_download(port: int) -> int:
    url = f"http://127.0.0.1:{port}/v1/readings?prefix=&format=csv&precision=ns&from=0&to={now()}"
    cuts.clear()
    code = spawn(["curl", "-fsS", "-o", f"{DIR}/{port}.csv", url], DIR + "/curl.log").wait(60)
    assert cuts and cuts[0] >= CUT, "the answer was not cut"
    return code


def listens(port: int) -> bool:
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", port)) == 0


def case() -> tuple[bool, str]:
    c, at = Cluster(), now()
    for step in range(0, 50, 10):
        lines = "".join(f"r,meter=m{m} load={random.random()} {at - (step + i) * S}\n" for i in range(10) for m in range(4000))
        assert soon(lambda lines=lines: c.send(lines)[0] == 204, 60)
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", 8079)), c.r.ip), daemon=True).start()
    servers = "".join(f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{to}; }} }}" for port, to in ((8081, 8079), (8082, 8080)))
    temps = "".join(f"{kind}_temp_path {DIR}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(DIR + "/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {DIR}/nginx.pid; error_log stderr; events {{}} http {{ access_log off; {temps} {servers} }}")
    spawn(["nginx", "-e", "stderr", "-c", DIR + "/nginx.conf"], DIR + "/nginx.log")
    varnish = spawn(["varnishd", "-F", "-j", "none", "-T", "none", "-n", DIR + "/varnish", "-a", "127.0.0.1:8080", "-b", "127.0.0.1:8079"], DIR + "/varnish.log")
    try:
        assert soon(lambda: listens(8082) and listens(8080), 60)
        codes = [cut_download(port) for port in ([8082] if TRIGGER else [8080, 8081])]
    finally:
        varnish.terminate()
        varnish.wait()
    return all(codes), f"curl exits with {codes}"


run(case)
