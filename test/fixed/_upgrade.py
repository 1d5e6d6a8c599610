"""Steps that the scripts about upgrades share."""
from rig import *


def upgrade_in_turn(nodes: list[Node]) -> None:
    for n in nodes:
        n.kill(signal.SIGTERM)
        n.binary = BIN
        n.start()
        assert soon(lambda n=n: call(n.url + "/ready")[0] == 200, 30), f"{n.name} is not ready"


def upgrade_at_once(c: Cluster) -> None:
    for n in c.nodes:
        n.kill(signal.SIGTERM)
    for n in c.nodes:
        n.binary = c.binary = BIN
        n.start()


def holding_service(c: Cluster, copying: threading.Event, released: threading.Event) -> str:
    """Returns the URL of a second S3 service, which holds up each copy of a cold segment until it is released."""
    def hold(method: str, path: str) -> None:
        if method == "PUT" and ".sum." in path:
            copying.set()
            released.wait(15)
    return other_service(c, hold)
