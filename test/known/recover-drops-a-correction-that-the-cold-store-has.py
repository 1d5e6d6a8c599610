#!/usr/bin/env python3
"""The promise: a rebuilt group takes back what the cold store has, and no repair undoes a correction.

The README's known issue says that a corrected point can be declared lost "though it is right". It can also be wrong.

Three stores, with control apart, and 20 fields. The hot retention is 200 s, so that annexes are merged soon.
1. A point's 20th field is corrected to 1. Store s1 stops.
2. The same field is corrected to 2, and then the point's voltage to 231. Both reach the cold store.
3. The disks of s2 and s3 are lost. The operator starts s1, runs `recover --without s2,s3`, and in the end `--accept-loss`.
The point has the 1 and its first voltage, in a complete answer. The cold store had both later corrections.

TRIGGER=0 corrects the 5th field in place of the 20th.

Cause: a row with corrections of two replaces keeps no ranks for fields past the 16th
(internal/storage/hot/annex/precedence.go). It then clashes with the survivor's older correction, though its own rank is higher.
The whole row is dropped, with the voltage that does not clash (internal/storage/cold/absorb.go).
"""
import time
from rig import DIR, TRIGGER, Cluster, now, run, say, soon
from _recovery import problems, recover_without

FIELDS = ["voltage"] + [f"f{i}" for i in range(2, 21)]
FIELD = "f20" if TRIGGER else "f5"


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=["a", "m"], flags="--late-window 4s --hot-retention 200s --cold-bucket 2s --fields " + ",".join(FIELDS))
    s1, s2, s3 = c.stores
    stamp = now()
    assert c.send(f"r,meter=p voltage=230,{FIELD}=0 {stamp}")[0] == 204

    def correct(values: str) -> None:
        with open(DIR + "/correction.lp", "w") as f:
            f.write(f"r,meter=p {values} {stamp}\n")
        code, out = c.cli(f"import --replace --yes {DIR}/correction.lp")
        assert code == 0, out

    correct(f"{FIELD}=1")
    time.sleep(3)
    s1.kill()
    time.sleep(2)
    time.sleep(10.5 - time.time() % 10)  # both fall in one period of posted time
    correct(f"{FIELD}=2")
    correct("voltage=231")
    time.sleep(25)

    s2.wipe()
    s3.wipe()
    s1.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    s2.start()
    s3.start()
    time.sleep(10)
    assert soon(lambda: problems(c) <= {"points_lost"}, 60), problems(c)
    say("before the loss is accepted:", c.read(prefix="p")[2].get("rows"))
    assert c.cli("recover --accept-loss")[0] == 0
    assert soon(lambda: c.read(prefix="p")[0] is not None, 20)
    row = c.read(prefix="p")[2]["rows"][0]
    return (row["voltage"], row[FIELD]) == (231, 2), f"The last corrections were voltage=231 and {FIELD}=2. A complete read gives {row}."


run(case)
