#!/usr/bin/env python3
"""An export fails on a known loss. The points come back, and the same command resumes it. It exits 0 without them.

Promise: the files of an export with _SUCCESS hold each row exactly once, whatever failed meanwhile; a known loss fails it.
Steps, on default settings but for the autopilot:
1. 100 points of the meter a00 are acknowledged. The three stores go away. The operator starts three others, and runs `recover`.
2. 1.6 million more points of that partition arrive, which is over one file of 32 MiB.
3. `wattshed export` fails, rightly: points are known to be missing. (TRIGGER=0 leaves this step out.)
4. The old stores return. Their points are salvaged, the loss closes, and a read is complete and has all.
5. The same `wattshed export` is run.
Expected: exit 0 only with all the points.
Got: exit 0, "The export is whole", no warning. The 100 points are in no file.
Cause: an answer tells of a known loss only after its last row (internal/role/query/answer.go). A file that fills up stops
reading before that (internal/server/bulkexport/chain.go), and is put as if it were sound. Only the part's last file fails.
The next run adopts the short files (chain.go).
Needs duckdb on PATH.
"""
import random
from _lake import *

ROWS, EACH = 1_600_000, 4000


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--autopilot=false")
    from_ = now() - 300 * S
    if from_ // DAY != (now() + 200 * S) // DAY:
        from_ = now() // DAY * DAY - 600 * S  # The rows must lie in one day.
    assert c.send("".join(f"r,meter=a00 voltage=230 {from_ + i * S}\n" for i in range(100)))[0] == 204
    old = list(c.stores)
    for n in old:
        n.kill()
    for i in (4, 5, 6):
        Node(c, f"s{i}", "store").start()
    assert soon(lambda: c.cli("recover --without s1,s2,s3")[0] == 0, 60), c.cli("recover --without s1,s2,s3")
    assert soon(lambda: c.send(f"r,meter=a00/first voltage=230 {from_}\n")[0] == 204, 60)
    r = random.random
    with open(DIR + "/more.lp", "w") as f:
        f.writelines(f"r,meter=a00/{i // EACH:04} voltage={r()},load={r()},temperature={r()} {from_ + i % EACH * 25_000_000}\n" for i in range(ROWS))
    code, out = c.cli(f"write {DIR}/more.lp")
    assert code == 0, out
    os.remove(DIR + "/more.lp")
    points, to = ROWS + 101, from_ + 101 * S
    stamp = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t // S))
    lake = f"http://{c.cold.ip}:7086/lake"
    command = f"export {lake}/x --prefix a00 --from {stamp(from_)} --to {stamp(to)}"
    assert c.get("/v1/readings", meter="a00", from_=from_, to=to)[1].get("error") == "lost"
    if TRIGGER:
        code, out = c.cli(command)
        say("during the loss:", code, out.splitlines()[-1], names(lake, "x"))
        assert code == 1
    for n in old:
        n.start()

    def served() -> int:
        answer = c.get("/v1/aggregate", prefix="a00", from_=from_, to=to)[1]
        return sum(row["count"] for row in answer["rows"]) if answer.get("complete") else 0
    assert soon(lambda: served() == points, 150), f"the points did not come back: {c.status().get('problems')}"
    say("a read is complete, and has all", points, "points")
    code, out = c.cli(command)
    say("after it:", code, " ".join(out.splitlines()))
    if code != 0:  # It may refuse to resume, if it then works on an empty URL.
        empty(lake, "x")
        code, out = c.cli(command)
        assert code == 0, out
    download(lake, "x", DIR + "/x")
    found = duck(f"select count(*) n, count(*) filter (meter = 'a00') as early from '{DIR}/x/*/*.parquet'")[0]
    return found["n"] == points, f"exit 0; the files hold {found['n']} of {points} points, and {found['early']} of the 100 that had been lost"


run(case)
