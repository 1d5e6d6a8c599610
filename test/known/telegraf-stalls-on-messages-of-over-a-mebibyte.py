#!/usr/bin/env python3
"""Telegraf, on deploy/telegraf-mqtt.conf, meets a backlog of messages of 1.4 MB. Its batch gets a 413, and it sends that again for ever.

With TRIGGER=0, each message has 20 lines. Needs $WATTSHED_SRC, Mosquitto and Telegraf.
"""
import os, socket, struct, subprocess, time
from rig import DIR, S, TRIGGER, Cluster, now, run, soon, spawn

DEPLOY = os.environ["WATTSHED_SRC"] + "/deploy/"


def packet(kind: int, body: bytes) -> bytes:
    n, size = len(body), b""
    while n > 127:
        n, size = n >> 7, size + bytes([n & 127 | 128])
    return bytes([kind]) + size + bytes([n]) + body


def publish(messages: list[bytes]) -> None:
    """Sends each at QoS 1, and waits for the broker to confirm it."""
    with socket.create_connection(("127.0.0.1", 1883)) as s, s.makefile("rb") as answers:
        s.sendall(packet(0x10, b"\0\4MQTT\4\2\0\0\0\1p"))
        assert answers.read(4) == b"\x20\2\0\0"
        for i, message in enumerate(messages):
            s.sendall(packet(0x32, b"\0\x08meters/x" + struct.pack(">H", i + 1) + message))
            assert answers.read(4)[:1] == b"\x40"


def log() -> str:
    with open(DIR + "/telegraf.log", errors="replace") as f:
        return f.read()


def start_broker() -> None:
    with open(DEPLOY + "mosquitto.conf") as supplied, open(DIR + "/mosquitto.conf", "w") as f:
        f.write(supplied.read() + f"\nlistener 1883 127.0.0.1\nallow_anonymous true\nuser root\npersistence_location {DIR}/\n")
    spawn(["mosquitto", "-c", DIR + "/mosquitto.conf"], DIR + "/mosquitto.log")
    time.sleep(1)


def start_telegraf(c: Cluster) -> subprocess.Popen:
    proc = spawn(["telegraf", "--config", DEPLOY + "telegraf-mqtt.conf"], DIR + "/telegraf.log", env={"PATH": os.environ["PATH"], "WATTSHED_URL": c.r.url})
    assert soon(lambda: "Connected" in log(), 30), log()
    time.sleep(1)
    return proc


def has(c: Cluster, meter: str) -> bool:
    return bool(c.get("/v1/meters", prefix=meter)[1].get("rows"))


def case() -> tuple[bool, str]:
    c = Cluster()
    start_broker()
    telegraf = start_telegraf(c)
    telegraf.terminate()
    telegraf.wait()
    at, lines = now() - 60 * S, 22000 if TRIGGER else 20
    backlog = ["\n".join(f"r,meter=concentrator-0001/m{i:05} load=1.5 {at - j * 60 * S}" for i in range(lines)).encode() for j in range(35)]
    backlog[0] += f"\n_,meter=first load=1 {at}".encode()
    backlog[-1] += f"\n_,meter=final load=1 {at}".encode()
    publish([*backlog, f"_,meter=last load=1 {at}".encode()])
    c.r.kill()  # so that a whole batch gathers
    start_telegraf(c)
    time.sleep(5)
    c.r.start()
    held = soon(lambda: all(has(c, m) for m in ("first", "final", "last")), 60)
    return held, f"the backlog and the reading after it are stored: {held}; Telegraf has logged {log().count('status code: 413')} answers of 413"


run(case)
