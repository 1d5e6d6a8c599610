#!/usr/bin/env python3
"""`import --replace` lists a row as a `conflict`, and says "0 stored", though that same command has overwritten the value.

Promise: "A refused line is not stored, unless unavailable".
1. A hot bucket has two readings. A replace corrects one, which is allowed in hot time.
2. The answer is lost, and the link is down until the bucket has gone cold. With TRIGGER=0 it is back at once.
3. The command repeats its request. The row is now staged, and refused since the bucket has more points.
The leader is the same throughout, and has its copy of the posted row (b5595fa1), but does not use it to say that the row stands.
"""
import socket, subprocess, threading
from rig import BIN, DIR, S, TRIGGER, Cluster, now, run, soon


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 16s --cold-bucket 4s --cold-retention 1h --autopilot=false")
    start, dropped = now() // (4 * S) * 4 * S - 4 * S, threading.Event()
    assert c.send(f"r,meter=a00 load=1 {start + S}\nr,meter=a00 load=2 {start + 2 * S}\n")[0] == 204

    def rows() -> list[dict]:
        return c.get("/v1/readings", meter="a00", from_=start, to=start + 4 * S)[1]["rows"]

    def carry(source: socket.socket, sink: socket.socket, points: threading.Event, answers: bool) -> None:
        try:
            while data := source.recv(1 << 16):
                if b"/points?" in data and not answers:
                    points.set()
                if answers and points.is_set() and b"accepted" in data and not dropped.is_set():
                    dropped.set()
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def link(server: socket.socket) -> None:
        while near := server.accept()[0]:
            if TRIGGER and dropped.is_set() and "end" not in rows()[0]:
                near.close()
                continue
            far, points = socket.create_connection((c.r.ip, 8086)), threading.Event()
            for args in (near, far, points, False), (far, near, points, True):
                threading.Thread(target=carry, args=args, daemon=True).start()

    threading.Thread(target=link, args=(socket.create_server(("127.0.9.1", 8086)),), daemon=True).start()
    with open(f"{DIR}/fix.lp", "w") as f:
        f.write(f"r,meter=a00 load=100 {start + S}\n")
    done = subprocess.run([BIN, "import", "--replace", "--yes", f.name, "--url", "http://127.0.9.1:8086"], capture_output=True, text=True, timeout=100)
    assert dropped.is_set() and soon(lambda: "end" in rows()[0], 60)
    load = rows()[0]["load"]
    return load["sum"] == (3 if "conflict" in done.stdout else 102), f"the loads were 1 and 2, and are now {load}. The replace exits {done.returncode}: {done.stdout}"


run(case)
