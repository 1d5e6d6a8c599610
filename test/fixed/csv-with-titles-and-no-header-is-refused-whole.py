#!/usr/bin/env python3
"""A logger's export has comments with two or four cells, and then rows with no header. Columns by position must read all three.

With TRIGGER=0, a header follows the comments.
"""
from rig import TRIGGER, run
from _files import imports_exactly

TITLES = """# source:;logger
# version:;1

# title:;Heat pump
# from:;1790000000366
# to:;1790000051366
# min:;1790000034366; => ;410.5
# max:;1790000000366; => ;455.25
# average:;431.25
# rows:;3
"""
FILES = {"channel.csv": TITLES + ("" if TRIGGER else "time;load;count\n") + "1790000000366;455.25;1\n1790000017366;428;1\n1790000034366;410.5;1\n"}
FLAGS = ["--meter", "a", "--format", "csv"] + (["--column", "time=1,load=2"] if TRIGGER else [])
WANT = {1790000000: 455.25, 1790000017: 428, 1790000034: 410.5}

run(lambda: imports_exactly(FILES, FLAGS, WANT))
