#!/usr/bin/env python3
"""A logger's export has comments with two or four cells, and then rows with no header. Columns by position must read all three.

With TRIGGER=0, a header follows the comments.
"""
from rig import DIR, S, TRIGGER, Cluster, run

TITLES = """# source:;logger
# version:;1

# title:;Heat pump
# from:;1790000000366
# to:;1790000051366
# min:;1790000034366; => ;410.5
# max:;1790000000366; => ;455.25
# average:;431.25
# rows:;3
"""
FILES = {"channel.csv": TITLES + ("" if TRIGGER else "time;load;count\n") + "1790000000366;455.25;1\n1790000017366;428;1\n1790000034366;410.5;1\n"}
FLAGS = ["--meter", "a", "--format", "csv"] + (["--column", "time=1,load=2"] if TRIGGER else [])
WANT = {1790000000: 455.25, 1790000017: 428, 1790000034: 410.5}


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    for name, text in FILES.items():
        with open(f"{DIR}/{name}", "w", encoding="utf-8") as f:
            f.write(text)
    code, out = c.cli(["import", *(f"{DIR}/{name}" for name in FILES), *FLAGS])
    count, _, answer = c.read(from_=1767225600 * S)
    assert count is not None, answer
    got = {r["time"] // S: r["load"] for r in answer["rows"]}
    said = out.replace(DIR + "/", "")[-300:]
    return code == 0 and got == WANT, f"exit {code}, with {len(got.items() & WANT.items())} of {len(WANT)} readings; it said: {said}"


run(case)
