#!/usr/bin/env python3
"""While the cold store hangs, a burst of cold reads takes all of a router's memory for small queries, and hot reads are refused.

Promise: "A hung cold store leaves hot reads".
Steps: some data goes cold. The cold store is paused (the trigger). Every 15 s, 400 clients each ask for one meter's whole history
at the same moment, as dashboards do. One more client keeps asking for the last 2 s of one meter.
Expected: every hot read is answered within 5 s.
Got: for about 8 s after each burst, hot reads get 503: "this router is running as many queries as its memory ... allows".
Cause: hot and cold queries share one pool (internal/role/query/memory.go), which holds about 300. The only guard
(internal/role/query/silent.go) acts once a group has been silent for 250 ms. All that arrive before then get memory, and
keep it for 8 s. Commit e375c7d5 made the pool smaller (memory.go). d5497f8 bears 400 readers, but can break with READERS=600.
"""
import random, socket, threading
from rig import *

READERS = int(os.environ.get("READERS", 400))


def case() -> tuple[bool, str]:
    c = Cluster(flags=SHORT + " --autopilot=false")
    first = now()
    c.load(20)
    assert soon(lambda: any("end" in r for r in c.read()[2].get("rows", [])), 30), "nothing went cold"
    if TRIGGER:
        c.cold.pause()
    end = time.time() + 40

    def bursts() -> None:
        while time.time() < end:
            clients = [socket.create_connection((c.r.ip, 8086)) for _ in range(READERS)]
            for client in clients:
                query = f"meter={random.choice(METERS)}&precision=ns&from={first - 60 * S}&to={now()}"
                client.sendall(f"GET /v1/readings?{query} HTTP/1.1\r\nHost: {c.r.ip}:8086\r\n\r\n".encode())
            time.sleep(15)
            for client in clients:
                client.close()

    threading.Thread(target=bursts, daemon=True).start()
    asked, failures = 0, []
    while time.time() < end:
        c.write()
        began = time.time()
        code, answer = c.get("/v1/readings", meter=random.choice(METERS), from_=now() - 2 * S, to=now())
        asked += 1
        if not answer.get("complete") or time.time() - began > 5:
            failures.append(f"{code} after {time.time() - began:.1f} s: {answer.get('message')}")
            say(failures[-1])
        time.sleep(0.1)
    return not failures, f"{len(failures)} of {asked} hot reads failed or took over 5 s" + "".join(f"; the first: {f}" for f in failures[:1])


run(case)
