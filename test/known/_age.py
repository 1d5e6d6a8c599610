"""What the scripts about old clusters share."""
from rig import *

AGED = "--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 1h --lead 1s --autopilot=false"


def churn(c: Cluster, schemes: int) -> None:
    """Moves one partition again and again, as months of the autopilot's work would."""
    partitions = c.partitions()
    partition, following = [p["id"] for p in partitions if not p.get("until")][0], max(p["id"] for p in partitions) + 1
    for _ in range(schemes):
        request = {"request_id": f"move-{partition}", "changes": [{"move": partition}]}
        assert soon(lambda: call(c.r.url + "/v1/schemes", request)[0] == 200, 20), call(c.r.url + "/v1/schemes", request)
        partition, following = following, following + 1
