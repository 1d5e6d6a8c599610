#!/usr/bin/env python3
"""Telegraf fails at every start once the disk of its buffer has filled.

Promise: with deploy/telegraf.conf, neither an outage nor a restart of Telegraf drops a reading.

The router is down. 2,000 readings reach Telegraf's buffer safely. Then the outage fills the buffer's disk, whose size the
file does not limit. The operator makes room, more readings come, the router returns, and Telegraf is restarted.
Expected: the first 2,000 are stored, and so is a new reading. Those that met the full disk are not judged.
Got: a half-written entry is left in the middle of the buffer, and Telegraf panics on it after every start. No new reading
is stored, and in some runs none of the 2,000.

TRIGGER=0: the disk has room throughout.
Needs Telegraf on PATH, and the right to mount a tmpfs.
"""
from rig import *
import socket

COUNT = 2_000


class Telegraf:
    """Telegraf on the supplied file, unchanged."""

    ADDRESS = ("127.0.0.1", 8094)

    def __init__(self) -> None:
        self.config, self.state = os.path.dirname(os.path.abspath(__file__)) + "/../../deploy/telegraf.conf", DIR + "/telegraf"
        os.makedirs(self.state)

    def start(self, **env: str) -> None:
        self.proc = spawn(["telegraf", "--config", self.config], self.state + ".log", env={"PATH": os.environ["PATH"], "TELEGRAF_STATE": self.state, **env})
        assert soon(lambda: self.listens() or self.proc.poll() is not None, 20) and self.listens(), "Telegraf did not start: " + self.log()

    def listens(self) -> bool:
        with socket.socket() as s:
            return s.connect_ex(self.ADDRESS) == 0

    def send(self, readings: list[str]) -> int:
        """Returns how many were taken with no error."""
        return sum(call("http://%s:%d/telegraf" % self.ADDRESS, r)[0] == 204 for r in readings)

    def log(self) -> str:
        return open(self.state + ".log").read()


def case() -> tuple[bool, str]:
    c, telegraf = Cluster(), Telegraf()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("2m" if TRIGGER else "64m"), "buffer", telegraf.state], check=True)
    try:
        telegraf.start(WATTSHED_URL=c.r.url)
        send = lambda prefix, n: telegraf.send([json.dumps({"meter": f"{prefix}{i:05}", "time": now() // 10**6, "voltage": 230.1}) for i in range(n)])
        send("first", 1)
        assert soon(lambda: c.read(prefix="first")[0] == 1, 15), "the first reading was not stored: " + telegraf.log()
        c.r.kill()
        assert send("safe", COUNT) == COUNT
        time.sleep(4)
        assert shutil.disk_usage(telegraf.state).free > 500_000, "the disk filled too early"
        send("more", 6_000)
        time.sleep(5)
        subprocess.run(["mount", "-o", "remount,size=64m", telegraf.state], check=True)
        send("later", 100)
        time.sleep(2)
        telegraf.proc.terminate()
        telegraf.proc.wait(120)
        c.r.start()
        assert soon(lambda: c.write()[1] == 204, 30), "the router did not return"
        for _ in range(3):
            try:
                telegraf.start(WATTSHED_URL=c.r.url)
                send("new", 1)
            except (AssertionError, OSError):
                pass  # It has ended already, which is judged below.
            if not soon(lambda: telegraf.proc.poll() is not None, 8):
                break
        soon(lambda: c.read(prefix="new")[0], 10)
        safe, new = c.read(prefix="safe")[0], c.read(prefix="new")[0]
        panics = [line for line in telegraf.log().splitlines() if line.startswith("panic")]
        return safe == COUNT and bool(new), f"{safe} of the {COUNT} buffered readings are stored, and {new} new; {len(panics)} panics {panics[:1]}"
    finally:
        subprocess.run(["umount", "-l", telegraf.state])


run(case)
