#!/usr/bin/env python3
"""A leader behind a slow link keeps its lead for seconds, and writes are refused.

Expected: no write waits over 1 s. That holds on a quiet machine. It failed in three runs of three while other work filled the machine's
other cores: see journal/door.md. With TRIGGER=0 the link stays as it is. tools/failover/run.py has the steps. It needs 7 CPUs.
"""
import os
import re
import subprocess
import sys

FAULT = "none" if os.environ.get("TRIGGER") == "0" else "slow-link"
FLAGS = f"--routers 3 --before 40 --fault {FAULT}:20:10 --meters 2000000 --link 125mbit -- --scattered --batch 5000"

done = subprocess.run([os.environ["WATTSHED_SRC"] + "/tools/failover/run.py", *FLAGS.split()], stdout=subprocess.PIPE, text=True, check=False)
print(done.stdout)
if done.returncode != 0:
    sys.exit(2)
longest = max(map(int, re.findall(r"/(\d+)", re.findall(rf"^{FAULT}: (.*?) ms,", done.stdout, re.MULTILINE)[0])))
print("BROKEN:" if longest > 1000 else "holds:", f"the longest write took {longest} ms")
sys.exit(longest > 1000)
