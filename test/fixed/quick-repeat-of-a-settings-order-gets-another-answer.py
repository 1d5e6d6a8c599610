#!/usr/bin/env python3
"""The promise (docs/commands.md, "Requests that arrive late"): a request that has been carried out already gets its first answer. Two attempts at one
change of the settings bear one ticket. A slow link holds each on its way to control, and the cluster's first line fixes the measurement in between.

All attempts must get one answer. With TRIGGER=0, the first attempt ends before the second begins.
"""
import concurrent.futures, subprocess, time
from rig import TRIGGER, Cluster, Node, call, run, soon


def nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


def hold(router: Node) -> None:
    """Drops the router's packets that carry the new lead, until they are let through. TCP then sends them again."""
    chain = f"ip slow {router.name}"
    nft(f"add table ip slow\nadd chain {chain} {{ type filter hook input priority 0; }}\nadd chain {chain}_out {{ type filter hook output priority 0; }}\n"
        f"add rule {chain}_out meta skgid {router.gid} tcp dport 7086 ip length > 900 meta mark set {router.gid}\nadd rule {chain} meta mark {router.gid} drop")


def case() -> tuple[bool, str]:
    c = Cluster(routers=3)
    first, second, other = c.routers
    ticket = call(other.url + "/v1/ticket")[1]["ticket"]
    attempt = lambda router: call(router.url + "/v1/settings", {"lead": 5 * 10**9}, 30, "PATCH", {"Wattshed-Ticket": ticket})
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for router in [first, second] * TRIGGER:
            hold(router)
        answers = [pool.submit(attempt, first)]
        time.sleep(0.15) if TRIGGER else answers[0].result()
        assert c.write(via=other, meters=["a00"])[0] == 1 and soon(lambda: call(other.url + "/v1/settings")[1].get("measurements"), 3)
        answers.append(pool.submit(attempt, second))
        time.sleep(0.15)
        for router, answer in zip([first, second] * TRIGGER, answers):
            nft(f"flush chain ip slow {router.name}")
            answer.result()
    answers = [a.result() for a in answers] + [attempt(other)]
    assert all(code == 200 for code, _ in answers), answers
    return all(a == answers[0] for a in answers), f"the three attempts show the measurements {[a.get('measurements') for _, a in answers]}"


run(case)
