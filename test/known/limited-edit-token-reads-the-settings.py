#!/usr/bin/env python3
"""Settings are a 403 for a limited token. The trigger is the scope edit in place of read.

An import needs the fields and the rules for lines, so this takes any answer that does not have the cold store's URL.
"""
from _sql import *


def case() -> tuple[bool, str]:
    c = Secure()
    code, answer = c.ask("/v1/settings", token=c.token("north", "--scope", "edit" if TRIGGER else "read", "--prefix", "north/"))
    return c.cold_url not in json.dumps(answer), f"status {code}, with the keys {', '.join(answer)}"


run(case)
