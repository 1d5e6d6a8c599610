#!/usr/bin/env python3
"""A token with a prefix changes no other meter, and one sender's doings cost only that sender.
North's editor has sent half of a correction. South's editor, who cannot even list that edit, corrects one reading of its own.
North's must still go through whole, though either may have to wait.

With TRIGGER=0 south's editor makes a plain import.
"""
from _edits import *


def case() -> tuple[bool, str]:
    c, at = Secure(), now() // HOUR * HOUR - 24 * HOUR
    meters, count = [f"north/{i:04}" for i in range(300)], 96
    rows = lambda value: "".join(f"r,meter={m} load={value} {at + i * 900 * S}\n" for m in meters for i in range(count))
    must(c, "import -", rows(9999))
    north, south = (c.token(f"{name} --scope edit --prefix {name}/") for name in ("north", "south"))
    with open(DIR + "/north.lp", "w") as f:
        f.write(rows(1))
    first = spawn([BIN, *f"import --replace --yes --batch 96 --parallel 1 {f.name} --token {north} --url {c.r.url}".split()], DIR + "/north.log")
    corrected = lambda: sum(r["load"] == 1 for r in whole(c, "/v1/readings", prefix="north/", from_=at, to=now())["rows"])
    assert soon(lambda: c.get("/v1/history", prefix="north/", from_=at, to=now(), limit=1)[1].get("rows"), 30) and first.poll() is None, "north's was not caught halfway"
    second = c.cli(f"import - {'--replace --yes' * TRIGGER} --token {south}", stdin=f"r,meter=south/a load=1 {at}\n")
    code, done = first.wait(100), corrected()
    said = open(DIR + "/north.log").read()[-200:]
    return code == 0 and done == len(meters) * count, f"south's exits {second[0]}; north's exits {code}, with {done} of {len(meters) * count} readings corrected: {said}"


run(case)
