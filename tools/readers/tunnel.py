#!/usr/bin/env python3
"""Gives a process the network of a small virtual machine, on which each packet waits for a tunnel that shares the process's core.

    tunnel.py NAME ADDRESS [FACTOR]

It makes a network namespace with that address, joins it to the present one, prints a line, and passes packets until it is killed.
`nsenter -n -t PID` starts a program behind it. The costs are those of journal/where-the-time-goes.md, times FACTOR.
"""
import fcntl, os, select, struct, subprocess, sys, time
from ctypes import CDLL
from pathlib import Path

PACKET_NS, BYTE_NS, MTU = 107_000, 4.8, 60_000
TUNSETIFF, IFF_TUN, IFF_NO_PI, CLONE_NEWNET = 0x400454CA, 0x1, 0x1000, 0x40000000


def device(name: str, *commands: str) -> int:
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    subprocess.run(["ip", "-batch", "-"], input="\n".join([f"link set {name} mtu {MTU} txqueuelen 1000 up", *commands]), text=True, check=True)
    return fd


def main(name: str, address: str, factor: str = "1") -> None:
    outer = device(name, f"route add {address}/32 dev {name}")
    assert CDLL(None).unshare(CLONE_NEWNET) == 0, "this needs root"
    inner = device(name, "link set lo up", f"addr add {address}/32 dev {name}", f"route add default dev {name}")
    print("ready", flush=True)
    # Those machines give theirs this priority. With autogroups, only that of its session counts against another session.
    os.nice(-10)
    if (autogroup := Path("/proc/self/autogroup")).exists():
        autogroup.write_text("-10")
    paid = time.thread_time_ns()
    while True:
        for source in select.select([outer, inner], [], [])[0]:
            packet = os.read(source, MTU)
            paid += float(factor) * (PACKET_NS + BYTE_NS * len(packet))
            while time.thread_time_ns() < paid:
                pass
            os.write(outer + inner - source, packet)


main(*sys.argv[1:])
