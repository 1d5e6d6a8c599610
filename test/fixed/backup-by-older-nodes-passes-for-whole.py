#!/usr/bin/env python3
"""During an upgrade, a router or the stores of 4c6f07b7 take part in a backup, and the cold retention is shortened for a moment meanwhile.

If either runs this release, the command must fail, and `check-cold` must not take the backup for whole.
If both are old, no code of this release is asked, and it passes (journal/no-fix.md). Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from _upgrade import *

OLD = os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed"


def case() -> tuple[bool, str]:
    c, copying, ordered = Cluster(routers=2, apart=True, binary=OLD, flags="--partitions 1 --autopilot=false"), threading.Event(), threading.Event()
    new, old = c.routers
    assert c.cli("import -", stdin=f"r,meter=a01 load=1 {now() - 20 * 86400 * S}\n")[0] == 0

    def upgrade(nodes: list) -> None:
        upgrade_in_turn(nodes)
        assert c.settle(30)

    vault = holding_service(c, copying, ordered)

    def passes(name: str, router_url: str) -> tuple[bool, bool]:
        copying.clear()
        ordered.clear()
        backup = spawn([BIN, "backup", "--to", f"{vault}/{name}", "--url", router_url, "--patience", "3s"], f"{DIR}/{name}.log")
        assert copying.wait(30)
        for days in [30, 1096] * TRIGGER:
            code, out = c.cli(f"settings --yes --cold-retention {days}d", old)
            assert code == 0, out
        ordered.set()
        said_whole = backup.wait(60) == 0
        check = [BIN, "check-cold", "--cold-url", f"{vault}/{name}"]
        return said_whole, soon(lambda: spawn(check, f"{DIR}/{name}-check.log").wait(60) == 0, 4)

    upgrade([new])
    got = {"all old": passes("all-old", old.url), "old stores": passes("old-stores", new.url)}
    upgrade(c.stores)
    got["old router"] = passes("old-router", old.url)
    want = {"all old": (True, True), "old stores": (not TRIGGER, not TRIGGER), "old router": (False, False)}
    return got == want, f"whether the command and the check call each backup whole: {got}"


run(case)
