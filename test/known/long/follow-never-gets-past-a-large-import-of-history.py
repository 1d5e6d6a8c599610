#!/usr/bin/env python3
"""After an import of cold history, the Go client's Follow starts the same batch over every 10 minutes, and never commits again.

Promise: Follow gives every reading; it "asks for less after an answer breaks off"; docs/changes.md.
Steps: a consumer stores 500 rows a second, as one that makes a database call for each does. Ten days of 1,500 meters are
imported. One live reading follows. With TRIGGER=0 only 15 minutes of history are imported.
Expected: the consumer gets there in the end. The script passes if it commits the live reading, or is not sent back to the start.
Got: the one /v1/readings of a reread range meets the default timeout of 10 minutes. Follow rolls back and halves its span,
which does not make that range smaller. Feed has no timeout to raise.
Cause: client/reread.go (one unpaged read for a range, with no timeout), client/changes.go (only the span is halved).
Takes up to 12 minutes for each of $ROUNDS (default 1). Needs Go, and the source in $WATTSHED_SRC.
"""
from random import random
from rig import *

ROUNDS = int(os.environ.get("ROUNDS", 1))
PROGRAM = r'''package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

func main() {
	c, _ := client.New(client.Config{URLs: []string{os.Args[1]}})
	rows, live := 0, false
	log.Fatal(c.Follow(context.Background(), client.Cursor{From: time.Now()}, client.Feed{
		Every: time.Second,
		Store: func(row *client.Row) error {
			if rows++; rows%10 == 0 {
				time.Sleep(20 * time.Millisecond)
			}
			live = live || row.Meter == "live"
			return nil
		},
		Forget:   func(r client.Range) error { log.Printf("forget %q", r); return nil },
		Commit:   func(client.Cursor) error { log.Printf("commit live=%t", live); rows = 0; return nil },
		Rollback: func(cause error) error { log.Printf("rollback after %d rows: %v", rows, cause); rows, live = 0, false; return nil },
	}))
}
'''


def log(word: str) -> list[str]:
    with open(DIR + "/follower.log") as f:
        return [line.strip() for line in f if word in line]


def case() -> tuple[bool, str]:
    source = os.path.abspath(os.environ["WATTSHED_SRC"])
    with open(DIR + "/main.go", "w") as program, open(DIR + "/overlay.json", "w") as overlay:
        program.write(PROGRAM)
        json.dump({"Replace": {source + "/cmd/follower/main.go": DIR + "/main.go"}}, overlay)
    subprocess.run(["go", "build", "-C", source, "-buildvcs=false", "-overlay", DIR + "/overlay.json", "-o", DIR + "/follower", "./cmd/follower"], check=True)
    meters = [f"m{i:04}" for i in range(1500)]
    c = Cluster(meters=meters, flags="--late-window 10s")  # That only shortens the feed's delay.
    follower = spawn([DIR + "/follower", c.r.url], DIR + "/follower.log")
    time.sleep(2)
    start = (now() // S // 86400 - 25) * 86400
    # The deadline is looked at between pages, and equal values would all fit in one.
    with open(DIR + "/history.lp", "w") as f:
        for m in meters:
            f.write("".join(f"r,meter={m} voltage={225 + 10 * random()},load={random()},temperature={30 * random()} {start + 300 * k}\n" for k in range(2880 if TRIGGER else 3)))
    code, out = c.cli(f"import --precision s {DIR}/history.lp")
    assert code == 0, out
    os.remove(DIR + "/history.lp")
    assert c.write(meters=["live"])[0] == 1
    soon(lambda: log("live=true") or len(log("rollback")) >= ROUNDS or follower.poll() is not None, 780 * ROUNDS + 90)
    assert follower.poll() is None, log("")[-1]
    time.sleep(5)
    say(*log("forget"))
    return bool(log("live=true")) or len(log("rollback")) < ROUNDS, f"the live reading is committed: {bool(log('live=true'))}; {log('rollback')}"


run(case)
