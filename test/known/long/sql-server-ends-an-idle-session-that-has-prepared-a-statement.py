#!/usr/bin/env python3
"""A reader can use prepared statements, and --timeout bounds a statement. No statement runs here while the time passes.

The trigger is asyncpg's prepare before a pause, which ends in Flush and not in Sync. Needs asyncpg (Debian's python3-asyncpg).
"""
from _sql import *
import asyncio

COUNT = "SELECT count(*) FROM readings"


async def count_after_a_pause() -> object:
    import asyncpg
    session = await asyncpg.connect(host="127.0.0.1", port=5433, database="wattshed", user="analyst")
    await (session.prepare if TRIGGER else session.fetchval)(COUNT)
    await asyncio.sleep(6)
    try:
        return await session.fetchval(COUNT)
    except (asyncpg.InterfaceError, asyncpg.PostgresError) as e:
        return e


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[0] == len(METERS)
    Front(c, "--timeout", "3s")
    outcome = asyncio.run(count_after_a_pause())
    return outcome == len(METERS), f"after the pause: {outcome}"


run(case)
