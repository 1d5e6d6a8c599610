#!/usr/bin/env python3
"""A scrape gives the results of its expressions, or fails, or counts a warning.

`load` is 500 now, and was 5 an hour ago. A scrape of `load offset 1h` and `load` has two values for one series. It must not drop the
present one in silence. With TRIGGER=0 the first expression has a name of its own.
"""
from _siblings import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() - S
    assert c.send(f"r,meter=a load=5 {at - HOUR}\nr,meter=a load=500 {at}\n")[0] == 204
    form = urllib.parse.urlencode({"match[]": ["before = " * (not TRIGGER) + "load offset 1h", "load"]}, doseq=True)
    code, answer = call(c.r.url + "/federate", form)
    text = answer["message"]
    return code != 200 or "wattshed_federate_warnings 0" not in text or 'load{meter="a"} 500' in text, f"the scrape is {code} {text}"


run(case)
