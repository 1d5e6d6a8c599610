#!/usr/bin/env python3
"""The console is opened at meter 4711, which has been deleted. With no word, it shows the readings of 84711.

With TRIGGER=0 the other meter is 8000. Needs Chromium.
"""
import re
from rig import *


def case() -> tuple[bool, str]:
    c, other = Cluster(), "84711" if TRIGGER else "8000"
    assert c.write(meters=["4711", other])[0] == 2 and c.cli("delete --yes --meter 4711")[0] == 0
    flags = f"--headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir={DIR}/browser --virtual-time-budget=5000 --dump-dom"
    page = subprocess.run(["chromium", *flags.split(), c.r.url + "/#meter=4711"], capture_output=True, text=True, timeout=90, check=True).stdout
    text = re.sub(r"<[^>]*>", " ", page)
    held = "No meter has this id" in text
    assert held or other in page, text
    return held, "the page says that no meter has this id" if held else f"the page of 4711 shows {other}"


run(case)
