#!/usr/bin/env python3
"""A cluster's own uploads fill the link to a healthy cold store, and its reads of cold data then fail.

Steps: some points go cold. The link to the cold store is a proxy that carries 2 Mbit/s in order, with a buffer of 1.5 MB
(1,000 packets). A burst of 12 MB of points is written (the trigger). One client reads one meter's cold past for 60 s.
Expected: every read is answered. The uploads can wait.
Got: nothing paces the uploads, so they keep the buffer full. The stores take the cold store for hung, and refuse the reads.
"""
import queue, random, socket, threading
from rig import *

RATE, PACKET, BUFFER = 250_000, 1500, 1000


def link(ip: str, to: str) -> None:
    """Only the way to the cold store is slow."""
    buffer: queue.Queue[tuple[socket.socket, bytes]] = queue.Queue(BUFFER)

    def carry() -> None:
        due = time.time()
        while True:
            far, data = buffer.get()
            due = max(due, time.time() - 0.05) + len(data) / RATE
            time.sleep(max(0, due - time.time()))
            try:
                far.sendall(data) if data else far.shutdown(socket.SHUT_WR)
            except OSError:
                pass

    def there(near: socket.socket, far: socket.socket) -> None:
        try:
            while data := near.recv(PACKET):
                buffer.put((far, data))
        except OSError:
            pass
        buffer.put((far, b""))

    def back(near: socket.socket, far: socket.socket) -> None:
        try:
            while data := far.recv(1 << 16):
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve() -> None:
        while True:
            ends = listener.accept()[0], socket.create_connection((to, 7086))
            for way in there, back:
                threading.Thread(target=way, args=ends, daemon=True).start()

    listener = socket.create_server((ip, 7086))
    for task in carry, serve:
        threading.Thread(target=task, daemon=True).start()


def case() -> tuple[bool, str]:
    meters = [f"m{i:05}" for i in range(10000)]
    c = Cluster(meters=meters, form=False)
    link("127.0.9.1", c.cold.ip)
    c.cold_url = "http://127.0.9.1:7086/wattshed"
    c.form("--late-window 10s --hot-retention 20s --cold-bucket 2s --cold-retention 1h --autopilot=false")
    few, at = meters[::100], now()
    assert soon(lambda: c.write(meters=few, at=at)[1] == 204, 5)
    assert soon(lambda: all("end" in r for r in c.read()[2].get("rows", [{}])), 90), "nothing went cold"
    r = random.random
    for _ in range(55 * TRIGGER):
        stamp = now()
        assert c.send("".join(f"r,meter={m} voltage={r()},load={r()},temperature={r()} {stamp}\n" for m in meters))[0] == 204
    asked, failures, end = 0, [], time.time() + 60
    while time.time() < end:
        code, answer = c.get("/v1/readings", meter=random.choice(few), from_=at, to=at + 1)
        asked += 1
        if not answer.get("complete") or len(answer["rows"]) != 1:
            failures.append(f"{code}: {answer.get('message')}")
        time.sleep(0.2)
    say(set(failures))
    return not failures, f"{len(failures)} of {asked} cold reads failed" + "".join(f"; the first: {f}" for f in failures[:1])


run(case)
