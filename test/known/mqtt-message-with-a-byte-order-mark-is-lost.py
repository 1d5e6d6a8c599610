#!/usr/bin/env python3
"""The promise (docs/writing.md and docs/collectors.md): a byte-order mark is accepted, and each MQTT message is line protocol. A publisher on Windows
begins its message with one. The line is refused for good, Telegraf confirms it, and the reading is lost. Posted directly, the same bytes are stored.

Cause: internal/data/lineproto/parser.go drops the mark only at the start of a body, and deploy/telegraf-mqtt.conf always puts a comment there.
The mark becomes part of the measurement.

Right: both readings are stored. With TRIGGER=0, no message has the mark. Needs $WATTSHED_SRC, and Mosquitto and Telegraf 1.38.4 on PATH.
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
    start_telegraf(c)
    at = now() - 60 * S
    plain = f"r,meter=plain load=1 {at}".encode()
    marked = f"r,meter=marked load=2 {at}\r\n".encode("utf-8-sig" if TRIGGER else "utf-8")
    for message in [plain, marked]:
        publish([message])
        time.sleep(3)
    held = soon(lambda: has(c, "plain") and has(c, "marked"), 10)
    return held, f"plain is stored: {has(c, 'plain')}; marked is stored: {has(c, 'marked')}; Telegraf said: {log()[-300:] if not held else 'nothing of note'}"


run(case)
