#!/usr/bin/env python3
"""A cluster of 4c6f07b7 is upgraded one node at a time, with kills, a cut, a pause and a step back. Registers report throughout, and
their time goes cold. Between the steps an operator erases, corrects, labels and splits, through routers of either release.

After each step, both routers must give each meter's count and sum, and each feeder's energy, exactly. In the end nothing may be in doubt.
With TRIGGER=0 the cluster begins on this build. Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
import itertools, threading
from rig import *

OLD = os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed" if TRIGGER else BIN
TICK, BUCKET, RISE = S // 4, 2 * S, 1 / 1024
BILLED, EDITED = [f"{a}/billed" for a in "acegik"], [f"{a}/edited" for a in "bdfhjl"]


class Fleet:
    """Sends each tick's readings until they are stored, and knows what the cluster must then hold."""

    def __init__(self, c: Cluster) -> None:
        self.c, self.start = c, now() // BUCKET * BUCKET
        self.stored_below, self.refusals = self.start, []
        self.erased: dict[str, int] = {}  # readings, by meter
        self.added: dict[str, int] = {}  # load, by meter
        self.feeders = dict.fromkeys(BILLED, "F0")
        threading.Thread(target=self.send, daemon=True).start()

    def send(self) -> None:
        for router in itertools.cycle(self.c.routers):
            ticks = range(self.stored_below, now(), TICK)
            lines = "".join(f"r,meter={m} load=1,kwh={1000 + (t - self.start) // TICK * RISE} {t}\n" for t in ticks for m in BILLED + EDITED)
            code, answer = self.c.send(lines, router)
            if code == 204:
                self.stored_below += len(ticks) * TICK
            elif code not in (0, 503):
                self.refusals.append(answer)
            time.sleep(0.1)

    def order(self, args: str, via: Node, stdin: str = "") -> None:
        self.c.binary, said = via.binary, []
        assert soon(lambda: said.append(self.c.cli(args, via, stdin)) or said[-1][0] == 0, 30), said[-1]

    def edit(self, step: int, via: Node) -> None:
        begun = now()
        assert soon(lambda: self.stored_below > begun + BUCKET, 30), "writes do not go on"
        meter, end = EDITED[step], self.stored_below // BUCKET * BUCKET
        spell = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t // S))
        self.order(f"delete --meter {meter} --from {spell(end - BUCKET)} --to {spell(end)} --yes", via)
        self.erased[meter] = BUCKET // TICK
        self.order("import --replace --yes", via, f"r,meter={EDITED[step - 1]} load=5 {end - TICK}\n")
        self.added[EDITED[step - 1]] = 4
        self.order("labels import -", via, f"meter,feeder\n{BILLED[step]},F{step % 2 + 1}\n")
        self.feeders[BILLED[step]] = f"F{step % 2 + 1}"

    def ask(self, path: str, via: Node, **params: object) -> list[dict]:
        answers = []
        assert soon(lambda: answers.append(self.c.get(path, via, **params)[1]) or answers[-1].get("complete"), 30), answers[-1]
        return answers[-1]["rows"]

    def faults(self, via: Node) -> list[str]:
        end = self.stored_below // BUCKET * BUCKET
        ticks, got = (end - self.start) // TICK, {m: [0, 0] for m in BILLED + EDITED}
        for row in self.ask("/v1/aggregate", via, prefix="", by="meter", step="1h", field="load", from_=self.start, to=end):
            got[row["meter"]][0] += row["load"]["count"]
            got[row["meter"]][1] += row["load"]["sum"]
        counts = {m: ticks - self.erased.get(m, 0) for m in got}
        wrong = [f"{m} has {got[m]} of {n}" for m, n in counts.items() if got[m] != [n, n + self.added.get(m, 0)]]

        each, energy = (end - BUCKET - self.start) // TICK * RISE, dict.fromkeys(self.feeders.values(), 0.0)
        for row in self.ask("/v1/energy", via, label=[f"feeder:{f}" for f in energy], by="feeder", step="1h", field="kwh", from_=self.start, to=end - BUCKET):
            energy[row["labels"]["feeder"]] += row["value"]
        want = {f: each * list(self.feeders.values()).count(f) for f in energy}
        wrong += [f"{f} has {energy[f]} kWh of {want[f]}" for f in want if abs(energy[f] - want[f]) > 1e-9]
        return [f"through {via.name}, {text}" for text in wrong]


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, binary=OLD, meters=BILLED, flags="--fields load,kwh --late-window 6s --hot-retention 24s --cold-bucket 2s --cold-retention 1h --lead 2s")
    (s1, s2, s3), (r1, r2) = c.stores, c.routers
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.cli("labels import -", stdin="meter,feeder\n" + "".join(f"{m},F0\n" for m in BILLED))[0] == 0
    fleet = Fleet(c)

    def restart(binary: str, *nodes: Node, sig: int = signal.SIGKILL) -> None:
        for n in nodes:
            n.kill(sig)
            n.binary = binary
            n.start()
            assert soon(lambda n=n: not n.roles or call(n.url + "/ready")[0] == 200, 30), f"{n.name} is not ready"

    def for_a_while(fault: Callable[[], None], end: Callable[[], None]) -> None:
        fault()
        time.sleep(2)
        end()

    steps = [
        (lambda: time.sleep(24), r1),  # Some time is cold before any node is upgraded.
        (lambda: (restart(BIN, c.cold, s1, r1), for_a_while(lambda: cut([s2], [s1, s3]), heal)), r1),
        (lambda: (restart(BIN, s2, sig=signal.SIGTERM), fleet.order(f"split {c.partitions()[-1]['id']} --at k/c", r2)), r2),
        (lambda: (restart(OLD, s1), for_a_while(s2.pause, s2.resume)), r1),
        (lambda: restart(BIN, s3, s1), r2),  # Only a router holds the format back.
        (lambda: (restart(BIN, r2), for_a_while(s3.kill, s3.start)), r2),
    ]
    for number, (step, via) in enumerate(steps):
        step()
        fleet.edit(number, via)
        if wrong := fleet.faults(r1) + fleet.faults(r2) + [str(r) for r in fleet.refusals]:
            return False, f"after step {number}: {wrong[:4]}"
    assert not TRIGGER or soon(lambda: any(n.log("format=6") for n in c.stores), 20), "the format did not rise"
    edited = now()
    assert soon(lambda: any("end" in r for r in c.read(edited // BUCKET * BUCKET)[2].get("rows", [])), 60), "the edited time did not go cold"
    wrong, doubts = fleet.faults(r1) + fleet.faults(r2), c.read()[2].get("doubts")
    return not wrong and not doubts and not fleet.refusals, f"once all is cold, the faults are {wrong[:4]} and the doubts {doubts}"


run(case)
