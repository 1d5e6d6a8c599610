"""Steps that the scripts about input files share."""
from rig import DIR, S, Cluster


def import_files(files: dict[str, str], flags: list[str]) -> tuple[int, dict[int, float], str]:
    """Imports texts, by their names, into a new cluster. Returns the exit status, the stored loads by Unix time, and what it said."""
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    for name, text in files.items():
        with open(f"{DIR}/{name}", "w", encoding="utf-8") as f:
            f.write(text)
    code, out = c.cli(["import", *(f"{DIR}/{name}" for name in files), *flags])
    count, _, answer = c.read(from_=1767225600 * S)
    assert count is not None, answer
    return code, {r["time"] // S: r["load"] for r in answer["rows"]}, out.replace(DIR + "/", "")


def imports_exactly(files: dict[str, str], flags: list[str], want: dict[int, float]) -> tuple[bool, str]:
    """The case in which an import must succeed, and store just these loads."""
    code, got, said = import_files(files, flags)
    return code == 0 and got == want, f"exit {code}, with {len(got.items() & want.items())} of {len(want)} readings; it said: {said[-300:]}"


def writes_exactly(data: bytes, flags: list[str], want: list[tuple[str, int, float]]) -> tuple[bool, str]:
    """The case in which `write` must succeed on a CSV file, and store just these meters, Unix times and loads."""
    c = Cluster(flags="--late-window 7000d --hot-retention 7100d --cold-retention 7200d")
    with open(path := DIR + "/input.csv", "wb") as f:
        f.write(data)
    code, out = c.cli(["write", path, *flags])
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // S, r.get("load")) for r in rows]
    return code == 0 and got == want, f"exit {code}; stored {got}, want {want}; it said: {out.replace(path, 'FILE')[-500:]}"
