#!/usr/bin/env python3
"""One `labels import` takes effect twice, and its second time undoes a later import.

Promise (docs/promises.md): "An admin's request with a ticket takes effect at most once, never undoes a later one". Default settings.
 1. `labels import` puts a meter on F1. It is carried out, and reads show F1. Its answer is held up on the way (a TCP proxy).
 2. An admin sees F1, and corrects it to F2. That exits 0.
 3. The first command's connection breaks. (TRIGGER=0: the answer is delivered.)
Expected: F2, in version 2. Got: F1, in version 3. Both commands exit 0.
Cause: the retry of an import that was carried out gets a 412, just as one that was not (role/labelling/service.go, ErrStale). client/tickets.go, openOnce,
takes every 412 for "nothing was done", renews the ticket, and imports again.
"""
import socket, threading
from rig import *

release, held = threading.Event(), []


def proxy(ip: str, to: str) -> None:
    def pump(a: socket.socket, b: socket.socket) -> None:
        try:
            while data := a.recv(1 << 20):
                if data.startswith(b"POST /v1/labels") and not held:
                    held.append(b)
                if a in held and b"200 OK" in data:
                    release.wait(30)
                    if TRIGGER:
                        break
                b.sendall(data)
            b.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve() -> None:
        for _ in range(1000):
            a, b = listener.accept()[0], socket.create_connection((to, 8086))
            for args in (a, b), (b, a):
                threading.Thread(target=pump, args=args, daemon=True).start()

    listener = socket.create_server((ip, 8086))
    threading.Thread(target=serve, daemon=True).start()


def case() -> tuple[bool, str]:
    c = Cluster(meters=["m"])
    assert c.write()[1] == 204
    proxy("127.0.9.1", c.r.ip)
    feeder = lambda: [row["labels"]["feeder"] for row in c.get("/v1/aggregate", prefix="", by="feeder", from_=0, to=now())[1].get("rows", [])]
    with open(DIR + "/f1.csv", "w") as f:
        f.write("meter,from,feeder\nm,,F1\n")
    first = spawn([BIN, "labels", "import", DIR + "/f1.csv", "--url", "http://127.0.9.1:8086"], DIR + "/first.log")
    assert soon(lambda: feeder() == ["F1"], 10)
    code, out = c.cli("labels import -", stdin="meter,from,feeder\nm,,F2\n")
    assert code == 0 and soon(lambda: feeder() == ["F2"], 3), out
    release.set()
    code = first.wait(60)
    soon(lambda: feeder() != ["F2"], 3)
    return feeder() == ["F2"], f"the meter is on {feeder()}; the second command said: {out}; the first exits {code}: {open(DIR + '/first.log').read()}"


run(case)
