"""What the scripts share that bill one register's readings in both tiers."""
from rig import S, Cluster, now


def bill(readings: list[tuple[int, float]], want: float, marked: bool, exchange: tuple[int, float, float] | None = None) -> tuple[bool, str]:
    """Checks the energy of five days. The times of the readings, and of an exchange with its final and initial, are seconds from their start."""
    c = Cluster(flags="--fields kwh")

    def order(words: str, stdin: str = "") -> None:
        code, out = c.cli(words, stdin=stdin)
        assert code == 0, out

    order("settings --field-kind kwh=register")
    held, seen = True, []
    for tier, age in ("hot", 6), ("cold", 40):
        start = (now() // S // 86400 - age) * 86400
        order("import - --precision s", "".join(f"r,meter={tier} kwh={v:.3f} {start + t}\n" for t, v in readings))
        if exchange:
            at, final, initial = exchange
            order("exchanges import - --time-format unix", f"meter,field,at,final,initial\n{tier},kwh,{start + at},{final},{initial}\n")
        status, answer = c.get("/v1/energy", meter=tier, field="kwh", from_=start * S, to=(start + 5 * 86400) * S)
        assert status == 200, answer
        [row] = answer["rows"]
        held = held and abs(row["value"] - want) < 1e-6 and bool(row.get("estimated")) == marked == (row["breaks"] > 0)
        seen.append(f"{tier}: {row}")
    return held, f"want {want:g}; {'; '.join(seen)}"
