#!/usr/bin/env python3
"""An overloaded cluster stores under 95% of its capacity if each collector repeats several batches at once.

A meter's points then arrive out of order, and cost the stores more. With TRIGGER=0 each collector keeps its order.
tools/goodput/run.py has the steps. It needs 8 quiet CPUs and 12 GB of memory.
"""
import os
import sys

os.environ["DEPTH"] = "1" if os.environ.get("TRIGGER") == "0" else "4"
os.execv(sys.executable, [sys.executable, "-B", os.environ["WATTSHED_SRC"] + "/tools/goodput/run.py"])
