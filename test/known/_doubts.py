"""Steps that the scripts about doubts share."""
from _proof import *


def doubts(answer: dict) -> set[str]:
    return {d["kind"] for d in answer.get("doubts", [])}


def declared(answer: dict, meter: str, at: int) -> bool:
    """Whether an answer lists a point under doubts or lost."""
    spans = answer.get("doubts", []) + answer.get("lost", [])
    return any(s["start"] <= meter and (not s["end"] or meter < s["end"]) and s["from"] <= at < s.get("to", s.get("until")) for s in spans)


def silently_wrong(answer: dict, wanted: set[tuple[str, int]], value: int) -> int:
    """How many of some points an answer has without their value, or lacks, and does not say so. One that has failed says so."""
    if "complete" not in answer:
        return 0
    right = {(r["meter"], r["time"]) for r in answer["rows"] if r["voltage"] == value}
    return sum(not declared(answer, *point) for point in wanted - right)


def watch(c: Cluster, end: int, value: int, seconds: float, until: Callable[[dict], object]) -> tuple[int, set[str], dict]:
    """Reads again and again. Returns the most points that an answer had silently wrong, all kinds of doubt, and the last answer."""
    wanted, wrong, kinds, deadline = {p for p in c.acked if p[1] < end}, 0, set(), time.time() + seconds
    while True:
        answer = c.read(0, end)[2]
        wrong, kinds = max(wrong, silently_wrong(answer, wanted, value)), kinds | doubts(answer)
        if until(answer) or time.time() > deadline:
            return wrong, kinds, answer
        time.sleep(0.02)


def certain(answer: dict) -> bool:
    return bool(answer.get("complete")) and not doubts(answer)


def heals(c: Cluster, end: int) -> bool:
    """Waits until an answer is complete and not unverified. Two disks that are exposed as old leave a loss that cannot be ruled out.
    That is accepted once the cluster has settled, if it is not called proven."""
    def healed() -> bool:
        answer = c.read(0, end)[2]
        if answer.get("lost") and not any(span["proven"] for span in answer["lost"]) and c.settle(5):
            c.cli("recover --accept-loss")
        return bool(answer.get("complete")) and "unverified" not in doubts(answer)
    return soon(healed, 40)


def first_value_or_dispute(c: Cluster, at: int) -> tuple[bool, str]:
    """Waits for a certain answer or a dispute, and settles any for the other value. Every meter must then have 111 at that time."""
    if not heals(c, at + 1):
        return False, f"the answer ends with {str(c.read(at, at + 1)[2])[-400:]}"
    listed = c.get("/v1/disputes")[1]["disputes"]
    if any((d["stored"], d["other"]) != ({"voltage": 222}, {"voltage": 111}) for d in listed):
        return False, f"the disputes are {listed[:2]}"
    if listed:
        warned = c.cli(f"query readings --meter {listed[0]['meter']} --from 1h")[1]
        if "disputed" not in warned or not soon(lambda: "disputed" in problems(c), 5) or listed[0]["id"] not in c.cli("disputes")[1]:
            return False, f"the commands do not tell of the dispute: {warned[-200:]}"
        code, out = c.cli("disputes --keep other --yes")
        assert code == 0, out
    answer = c.read(at, at + 1)[2]
    values = [r["voltage"] for r in answer.get("rows", [])]
    return certain(answer) and values == [111] * len(c.meters), f"{len(listed)} were disputed, and then {values.count(111)} of {len(c.meters)} points have 111"
