#!/usr/bin/env python3
"""A read must go on while its client listens, and stop when that leaves.

Two clients close their sending side (the trigger). One does so once its answer has begun. The other does so at once, takes
the bytes that are sent ahead while the stores are paused, and leaves.
Expected: the first gets all, and the second's query ends. Got: the first is cut, and the second's goes on.
"""
from rig import *
import socket


def ask(c: Cluster) -> socket.socket:
    s = socket.create_connection((c.r.ip, 8086), 20)
    s.sendall(f"GET /v1/readings?prefix=&from=0&to={now()}&precision=ns HTTP/1.1\r\nHost: {c.r.ip}\r\nConnection: close\r\n\r\n".encode())
    return s


def case() -> tuple[bool, str]:
    c, at = Cluster(apart=True), now() - 60 * S
    for k in range(15):
        assert c.send("".join(f"r,meter={m} voltage=1 {at + 1000 * k + i}\n" for m in METERS for i in range(1000)))[0] == 204
    with ask(c) as s:
        s.recv(100)
        if TRIGGER:
            s.shutdown(socket.SHUT_WR)
        whole = b'"complete":true' in s.makefile("rb").read()
    for n in c.stores:
        n.pause()
    with ask(c) as s:
        if TRIGGER:
            s.shutdown(socket.SHUT_WR)
            time.sleep(2.5)
            s.recv(100)
    time.sleep(1)
    code, answer = c.get("/v1/queries")
    assert code == 200, answer
    running = str(answer).count("/v1/readings")
    return whole and not running, f"the first answer is {'whole' if whole else 'cut'}, and {running} queries outlive their client"


run(case)
