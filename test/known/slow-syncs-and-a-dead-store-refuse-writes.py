#!/usr/bin/env python3
"""The syncs of four stores take 0.6 s each, and the fifth dies. From 30 s later on, writes must be taken.

Each has a conflicting line for each meter, so its right answer is a 422.
This is a race, which `faultrun run -lasting` meets under its load. TRIGGER=0 leaves the syncs alone. Needs strace.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=5, routers=3, apart=True)
    c.load(3)
    for n in c.stores[1:] * TRIGGER:
        spawn(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(n.proc.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=600000"], n.dir + ".strace")
    c.load(3)
    c.stores[0].kill()
    judged, codes = time.time() + 30, []

    def send(router: Node) -> None:
        while (began := time.time()) < judged + 25:
            at = now()
            lines = "".join(f"r,meter={m} voltage={v} {at}\n" for m in c.meters for v in (1, 2))
            code = c.send(lines, router)[0]
            codes.extend([code] * (began >= judged))
            time.sleep(0.2)
    senders = [threading.Thread(target=send, args=(router,)) for router in c.routers * 16]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    assert codes
    refused = sum(code != 422 for code in codes)
    return not refused, f"{refused} of {len(codes)} writes were refused"


run(case)
