#!/usr/bin/env python3
"""The promise: an export can be resumed whatever failed, and trouble in a bucket ends no process.

Default settings. An export to a data lake is cut short, because the lake stops. One bit in the footer of one of its files goes bad there.
The lake returns, and the admin runs the same command, as the manual says.

Expected: the export ends whole, or fails and names the file. The cluster goes on.
Got: the store that looks at the file panics. The coordinator gives the part to the next store, which panics too, until the cluster has no
majority. Writes stop. After the stores are restarted, the same command ends them again.

Cause: a resumed part opens each file that is there with parquet.OpenFile (internal/server/parquetfile/writer.go, from
internal/server/bulkexport/chain.go). That library panics on a negative count of columns. The footer has no checksum, and the job's
goroutine has no recover (jobs.go). The failed part then goes to each store in turn (coordinator.go).

TRIGGER=0: no bit goes bad.
"""
from _guards import *
import glob


def case() -> tuple[bool, str]:
    c = Cluster()
    lake = Node(c, "lake", "")
    lake.start()
    assert soon(lambda: c.write()[1] == 204, 20)
    old = now() - 900 * 86400 * S
    code, said = c.cli("import -", stdin="".join(f"r,meter={m} voltage=1 {old}\n" for m in METERS))
    assert code == 0, said
    export = f"export http://{lake.ip}:7086/lake/grid --from {spell(old)[:10]} --to {spell(now() + 86400 * S)[:10]} --patience 5s"
    files = lambda: sorted(glob.glob(lake.dir + "/lake/grid/day=*/*.parquet"))
    first = spawn([BIN, *export.split(), "--url", c.r.url], DIR + "/export.log")
    end = time.time() + 30
    while not files() and time.time() < end:
        time.sleep(0.005)
    lake.kill()
    assert first.wait(120) != 0 and files() and not os.path.exists(lake.dir + "/lake/grid/_SUCCESS"), "the export was not cut short"
    time.sleep(35)  # An export stops within half a minute of its command.
    if TRIGGER:
        data = bytearray(open(files()[0], "rb").read())
        footer = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
        data[footer + 16] ^= 1
        open(files()[0], "wb").write(data)
    lake.start()
    rounds = []
    for _ in range(2):
        code, said = c.cli(export, timeout=100)
        dead = [n for n in c.stores if n.proc.poll() is not None]
        rounds.append((f"exit {code}", [n.name for n in dead], f"write {c.write()[1]}"))
        if not dead:
            break
        for n in dead:
            n.start()
        c.settle(40)
    panics = [line for n in c.stores for line in n.log("panic: ")]
    return not rounds[0][1], f"each run of the command, the stores that ended, and a write: {rounds}; {panics[:1]}"


run(case)
