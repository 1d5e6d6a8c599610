#!/usr/bin/env python3
"""Control and one router still run 4c6f07b7. A backup through the other router must fail if a retention was shorter meanwhile, even for a moment.

The command is paused while the old router shortens the retention and puts it back. A second backup must then be whole.
With TRIGGER=0 no order is given, and the first is whole too. Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from _upgrade import *

OLD = os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed"


def case() -> tuple[bool, str]:
    c, copying, ordered = Cluster(routers=2, apart=True, binary=OLD, flags="--partitions 1 --autopilot=false"), threading.Event(), threading.Event()
    new, old = c.routers
    assert c.cli("import -", stdin=f"r,meter=a01 load=1 {now() - 40 * 86400 * S}\n")[0] == 0
    upgrade_in_turn([*c.stores, new])
    assert c.settle(30)

    command = [BIN, "backup", "--to", holding_service(c, copying, ordered) + "/backups", "--url", new.url]
    backup = spawn(command, DIR + "/backup.log")
    assert copying.wait(30)
    backup.send_signal(signal.SIGSTOP)
    for days in [30, 1096] * TRIGGER:
        code, out = c.cli(f"settings --yes --cold-retention {days}d", old)
        assert code == 0, out
    backup.send_signal(signal.SIGCONT)
    ordered.set()
    first = backup.wait(60)
    with open(DIR + "/backup.log") as log:
        said = log.read()
    second = spawn(command, DIR + "/second.log").wait(60)
    return (first, "a shorter retention" in said, second) == (int(TRIGGER), TRIGGER, 0), f"the backups end with {first} and {second}: {said}"


run(case)
