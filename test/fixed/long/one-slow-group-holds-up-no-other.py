#!/usr/bin/env python3
"""One store of six, with no replica to take over, can store only a part of its points. Every collector has points for it.

Steps: the bench's collectors send a million scattered points a second. A program takes most of one store's core for 25 s (the trigger).
Beside them go requests of two kinds, each tried once and on a new connection: for the other groups alone, and for all groups.
Expected: the first kind is stored within 1 s, and so are the second kind's points for the other groups. No request is refused whole.
It needs 6 quiet CPUs.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

FLEET, CPUS = ["--meters", "3000000", "--scattered", "--id-prefix", "b"], sorted(os.sched_getaffinity(0))
BEFORE, SLOW = 12, 25


def slow_down(store: Node) -> subprocess.Popen:
    for thread in map(int, os.listdir(f"/proc/{store.proc.pid}/task")):
        os.sched_setaffinity(thread, {CPUS[0]})
        os.setpriority(os.PRIO_PROCESS, thread, 19)
    return spawn(["taskset", "-c", str(CPUS[0]), "sha256sum", "/dev/zero"], DIR + "/thief.log")


def case() -> tuple[bool, str]:
    os.sched_setaffinity(0, CPUS[1:])
    ids = subprocess.check_output([BIN, "bench", "ids", *FLEET], text=True).split()
    c = Cluster(stores=6, routers=2, apart=True, meters=ids, flags="--replicas 1 --autopilot=false --measurements *")
    slow, meters = c.stores[0], [m + "-probe" for m in sorted(ids)[::len(ids) // 1500]]
    others = [m for m in meters if c.get("/v1/partitions", meter=m)[1]["partitions"][0]["leader"] != slow.name]
    flags = f"""--url {','.join(r.url for r in c.routers)} --interval 3s --duration {BEFORE + SLOW}s --max-delay 10s --heat-for 0s --queries 0
        --audit-share 0.001 --report {DIR}/report.json"""
    bench = spawn([BIN, "bench", *FLEET, *flags.split()], DIR + "/bench.log")
    time.sleep(BEFORE)
    thief = slow_down(slow) if TRIGGER else None

    def try_apart() -> bool:
        began = time.time()
        return c.write(meters=others)[1] == 204 and time.time() - began < 1

    def try_scattered() -> bool:
        at = now()
        with ThreadPoolExecutor() as pool:
            pool.submit(c.write, c.routers[1], meters, at)
            time.sleep(1)
            return len(c.get("/v1/readings", meter=others[:5], from_=at, to=at + 1)[1].get("rows", [])) == 5

    apart, scattered = [], []
    with ThreadPoolExecutor(64) as pool:
        for _ in range(4 * (SLOW - 2)):
            apart.append(pool.submit(try_apart))
            scattered.append(pool.submit(try_scattered))
            time.sleep(0.25)
    if thief:
        thief.kill()
    bench.wait(200)
    say(*(line for line in open(DIR + "/bench.log") if "longest wait" in line))
    report = json.load(open(DIR + "/report.json"))
    longest = max(w["max_ms"] for w in report["writes"]["windows"][1:]) / 1000
    assert (longest > 5) == TRIGGER, f"the collectors' longest wait was {longest} s"
    late = [sum(not t.result() for t in tries) for tries in (apart, scattered)]
    return not any(late) and not report["broken"], f"""of {len(apart)} requests of each kind, {late[0]} for the other groups and {late[1]} for all
        were held up; the collectors sent {report['writes']['retried']} points again, and the audit is {report['broken'] or 'clean'}"""


run(case)
