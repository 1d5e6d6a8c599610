#!/usr/bin/env python3
"""While data goes cold and dozens of clients stream whole regions, some streams pause for over 20 s on stores with busy cores.

Steps: three stores each share a core with SPIN busy programs. They take 200,000 points a second, which go cold after 40 s.
After 70 s, READERS clients each read all the time of
one region, or of all, as readings or as sums by meter, one query after another (the trigger). Four times a second, other clients
ask for one meter's hot points, for its cold ones, and for the cold sums of 500 meters.
Expected: each small query is answered within 5 s. Each large read begins within 20 s and ends whole, or gets a 503 within 5 s.
Got: one meter takes under half a second, but 500 take up to 9 s, and a few large reads may stall for over 20 s.
It needs 6 CPUs.
"""
from _load import *
import random

READERS, RATE, BEGIN, END = int(env("READERS", 96)), env("RATE", 200_000), 70, 115
LOAD = Load(1.5, ["--batch", "5000", "--max-delay", "5s"])


def case() -> tuple[bool, str]:
    site = Site(LOAD, RATE, routers=2, settings="--late-window 35s --hot-retention 40s --cold-bucket 2s --cold-retention 1h")
    site.begin(END + 5, probes=False)
    site.until(20)
    ids = [r["meter"] for r in site.get("/v1/readings", prefix="b", from_=(site.start + 5) * S, to=(site.start + 6) * S)[1]["rows"]]
    assert ids, Path(site.dir, "bench.log").read_text()
    width = next(n for n in range(1, 99) if len({i[:n] for i in ids}) >= 4)
    regions, first = sorted({i[:width] for i in ids}), site.start // 10 * 10 * S
    site.until(BEGIN)
    assert any("end" in r for r in site.get("/v1/readings", meter=ids[0], from_=first, to=now())[1]["rows"]), "nothing went cold"
    small, large, received = [], [], [0]
    for cpu in site.cpu.values():
        steal(cpu, int(env("SPIN", 2)))

    def stream(i: int) -> None:
        while site.clock() < END:
            path = "readings?" if i % 2 else "aggregate?by=meter&step=10s&"
            link, began, tail = http.client.HTTPConnection(site.routers[i // 2 % 2].ip, 8086, timeout=20), time.time(), b""
            try:
                link.request("GET", f"/v1/{path}prefix={'b' if i % 8 < 2 else random.choice(regions)}&precision=ns&from={first}&to={now() // (10 * S) * 10 * S}")
                answer = link.getresponse()
                while site.clock() < END + 10 and (piece := answer.read1(1 << 20)):
                    tail, received[0] = (tail + piece[-400:])[-400:], received[0] + len(piece)
                if answer.status == 503 and time.time() - began < 5:
                    large.append("refused")
                    time.sleep(1)
                elif answer.status != 200 or site.clock() < END + 10:
                    large.append("whole" if b'"complete":true' in tail else f"{answer.status} after {time.time() - began:.0f} s: {tail[-200:]}")
            except (OSError, http.client.HTTPException) as e:
                large.append(f"{e!r} after {time.time() - began:.0f} s, ending {tail[-200:]}")
            link.close()

    def ask(kind: str, path: str, **params: object) -> None:
        began = time.time()
        code, answer = site.get(path, random.choice(site.routers), **params)
        small.append((kind, time.time() - began, "" if answer.get("complete") else f"{code} {answer.get('message')}"))

    threads = [threading.Thread(target=stream, args=(i,)) for i in range(READERS * TRIGGER)]
    for t in threads:
        t.start()
    while site.clock() < END:
        meter, at = random.choice(ids), random.randrange(len(ids) - 500)
        for args, params in [(("hot", "/v1/readings"), {"meter": meter, "from_": now() - 10 * S, "to": now()}),
                             (("cold", "/v1/readings"), {"meter": meter, "from_": first, "to": now()}),
                             (("500 cold", "/v1/aggregate"), {"meter": ids[at:at + 500], "from_": first, "to": first + 30 * S})]:
            threads.append(threading.Thread(target=ask, args=args, kwargs=params))
            threads[-1].start()
        time.sleep(0.25)
    for t in threads:
        t.join()
    say("the stores were this busy:", site.busy(BEGIN - 10, BEGIN), "and then", site.busy(BEGIN, END))
    faults = [f"a {kind} query took {took:.1f} s: {failure or 'served'}" for kind, took, failure in small if failure or took > 5]
    faults += [outcome for outcome in large if outcome not in ("whole", "refused")]
    for fault in faults[:: len(faults) // 20 + 1]:
        say(fault)
    longest = {kind: round(max(took for k, took, _ in small if k == kind), 1) for kind, _, _ in small}
    return not faults, f"{len(faults)} faults; the longest small queries took {longest} s; {large.count('whole')} large reads were whole and {large.count('refused')} refused at once, with {received[0] >> 20} MiB"


run(case)
