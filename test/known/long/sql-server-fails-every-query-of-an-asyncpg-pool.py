#!/usr/bin/env python3
"""sql-server.md: `wattshed sql` serves the tables "to any client of PostgreSQL". Needs asyncpg (Debian's python3-asyncpg).

The trigger is asyncpg's pool, with its default settings, in place of one connection.
"""
from _sql import *
import asyncio


async def count() -> int:
    import asyncpg
    connect = asyncpg.create_pool if TRIGGER else asyncpg.connect
    return await (await connect(host="127.0.0.1", port=5433, database="wattshed", user="analyst")).fetchval("SELECT count(*) FROM readings")


def case() -> tuple[bool, str]:
    import asyncpg
    c = Cluster()
    assert c.write()[0] == len(METERS)
    Front(c)
    try:
        counted = asyncio.run(count())
    except asyncpg.PostgresError as e:
        return False, f"the query failed: {e}"
    return counted == len(METERS), f"the count is {counted}"


run(case)
