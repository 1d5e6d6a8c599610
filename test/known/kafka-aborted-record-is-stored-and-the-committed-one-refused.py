#!/usr/bin/env python3
"""With the supplied Kafka file, a record of an aborted transaction is stored. The committed record for that point is then a conflict.

Promise: the chain from Kafka loses nothing. Kafka's design page, "Message Delivery Semantics": only a consumer with
isolation.level=read_committed is spared aborted records. Kafka Streams and Flink abort and redo a transaction after each failure.
Steps: a transactional producer sends load=111 for a meter and time, and aborts (TRIGGER=0: it sends nothing). It then sends
load=222, and commits. Telegraf runs on deploy/telegraf-kafka.conf.
Expected: 222 is stored.
Got: 111 is stored for good, and 222 is refused and confirmed.
Cause: Telegraf 1.38.4 leaves Sarama at read_uncommitted, and has no option for it (deploy/telegraf-kafka.conf).
The broker is franz-go's kfake. Needs Go and Telegraf on PATH, and the source in $WATTSHED_SRC.
"""
from rig import *

PROGRAM = '''package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	broker, err := kfake.NewCluster(kfake.Ports(9092), kfake.SeedTopics(1, "meters"))
	if err != nil {
		log.Fatal(err)
	}
	p, _ := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.DefaultProduceTopic("meters"), kgo.TransactionalID("job"))
	for ctx, in := context.Background(), bufio.NewScanner(os.Stdin); in.Scan(); {
		verb, line, _ := strings.Cut(in.Text(), " ")
		fmt.Println(p.BeginTransaction(), p.ProduceSync(ctx, kgo.StringRecord(line)).FirstErr(), p.EndTransaction(ctx, kgo.TransactionEndTry(verb == "commit")))
	}
}
'''


def case() -> tuple[bool, str]:
    source = os.path.abspath(os.environ["WATTSHED_SRC"])
    with open(DIR + "/main.go", "w") as program, open(DIR + "/overlay.json", "w") as overlay:
        program.write(PROGRAM)
        json.dump({"Replace": {source + "/cmd/broker/main.go": DIR + "/main.go"}}, overlay)
    subprocess.run(["go", "build", "-C", source, "-buildvcs=false", "-overlay", DIR + "/overlay.json", "-o", DIR + "/broker", "./cmd/broker"], check=True)
    c, at, supplied = Cluster(), now(), source + "/deploy/telegraf-kafka.conf"
    broker = spawn([DIR + "/broker"], DIR + "/broker.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for verb, load in [("abort", 111)] * TRIGGER + [("commit", 222)]:
        print(f"{verb} r,meter=m load={load} {at}", file=broker.stdin, flush=True)
        assert broker.stdout.readline().split() == ["<nil>"] * 3
    spawn(["telegraf", "--config", supplied], DIR + "/telegraf.log", env={"PATH": os.environ["PATH"], "WATTSHED_URL": c.r.url})
    loads = lambda: [row["load"] for row in c.read()[2].get("rows", [])]
    assert soon(loads, 60)
    with open(supplied) as f:
        warned = "transaction" in f.read().lower()
    return loads() == [222], f"the committed load is 222, and {loads()} is stored; the supplied file tells of transactions: {warned}"


run(case)
