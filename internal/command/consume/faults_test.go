package consume

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/veltra-grid/wattshed/client"
)

// A rig is a broker with the topic "meters", and a router that stores any line but those that begin with "bad" or "waits".
type rig struct {
	*testing.T
	broker *kfake.Cluster
	kafka  *kgo.Client
	config Config

	mu     sync.Mutex
	stored []string
	log    bytes.Buffer
}

func newRig(t *testing.T, options ...kfake.Opt) *rig {
	t.Parallel()
	r := &rig{T: t, broker: must(kfake.NewCluster(append(options, kfake.NumBrokers(1), kfake.SeedTopics(2, "meters"))...))}
	t.Cleanup(r.broker.Close)
	brokers := []kgo.Opt{kgo.SeedBrokers(r.broker.ListenAddrs()...)}
	r.kafka = must(kgo.NewClient(append(brokers, kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))...))
	t.Cleanup(r.kafka.Close)
	router := httptest.NewServer(r)
	t.Cleanup(router.Close)
	r.config = Config{
		Brokers: brokers, Topic: "meters", Group: "g", Precision: client.Seconds, Parallel: 1, Log: slog.New(slog.NewTextHandler(r, nil)),
		API: must(client.New(client.Config{URLs: []string{router.URL}, RetryFor: -1})),
	}
	return r
}

func (r *rig) Write(logged []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Write(logged)
}

func (r *rig) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	r.mu.Lock()
	defer r.mu.Unlock()
	var bad []string
	var detail string
	for i, line := range strings.Split(string(body), "\n") {
		switch {
		case line == "waits":
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		case strings.HasPrefix(line, "bad"):
			if bad = append(bad, fmt.Sprint(i+1)); detail == "" {
				detail = fmt.Sprintf("line %d, at %.20q: it is bad", i+1, line)
			}
		case line != "" && line[0] != '#':
			r.stored = append(r.stored, line)
		}
	}
	if bad == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.WriteHeader(http.StatusUnprocessableEntity)
	fmt.Fprintf(w, `{"refused":[{"reason":"invalid","lines":[%s],"detail":%q}]}`, strings.Join(bad, ","), detail)
}

func (r *rig) publish(partition int32, values ...string) {
	for _, value := range values {
		must(0, r.kafka.ProduceSync(r.Context(), &kgo.Record{Topic: "meters", Partition: partition, Key: []byte("k"), Value: []byte(value)}).FirstErr())
	}
}

// start runs a consumer. The function that it returns stops that, unless it has ended, and gives its error.
func (r *rig) start() (stop func() error, ended <-chan error) {
	ctx, cancel := context.WithCancel(r.Context())
	end := make(chan error, 1)
	go func(config Config) {
		end <- Run(ctx, config)
		close(end)
	}(r.config)
	stop = func() error {
		cancel()
		return <-end
	}
	r.Cleanup(func() { _ = stop() })
	return stop, end
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		r.mu.Lock()
		isDone, log := done(), r.log.String()
		r.mu.Unlock()
		if isDone {
			return
		}
		if time.Now().After(deadline) {
			r.Fatalf("%s never came about. The log is:\n%.2000s", what, log)
		}
	}
}

func (r *rig) committed(partition int32) int64 {
	offsets, _ := kadm.NewClient(r.kafka).FetchOffsets(r.Context(), "g") // A group that is not there has committed nothing.
	return offsets["meters"][partition].At
}

func (r *rig) awaitCommitted(partition int32, offset int64) {
	r.Helper()
	r.await("the commit", func() bool { return r.committed(partition) == offset })
}

// padding is a comment, of which a few fill a lane.
var padding = "#" + strings.Repeat("x", 900_000)

func TestPartitionsThatWaitHoldABoundedShareOfTheirBacklog(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	kafka := must(kgo.NewClient())
	defer kafka.Close()
	l, value := newLanes(ctx, kafka, "meters"), make([]byte, laneBytes/2)
	poll := func(partition int32) {
		records := []*kgo.Record{{Partition: partition, Value: value}}
		l.deal(ctx, kgo.Fetches{{Topics: []kgo.FetchTopic{{Partitions: []kgo.FetchPartition{{Partition: partition, Records: records}}}}}})
	}
	polls := 0
	for time.AfterFunc(time.Second, cancel); ctx.Err() == nil && polls < 1000; polls++ {
		poll(int32(polls))
	}
	if l.bytes > heldBytes+laneBytes {
		t.Errorf("%d polls have left %d bytes in the lanes", polls, l.bytes)
	}
}

func TestALineThatWaitsHoldsUpOnlyItsPartition(t *testing.T) {
	r := newRig(t)
	r.publish(0, "waits")
	r.start()
	var want []string
	for i := range 6 {
		want = append(want, fmt.Sprint(i))
		r.publish(0, slices.Repeat([]string{padding}, 20)...)
		r.publish(1, want[i])
		r.await("the other partition's line", func() bool { return slices.Equal(r.stored, want) })
	}
	if r.committed(0) > 0 {
		t.Error("the line that waits is committed")
	}
}

func TestAPausedPartitionGoesOnInOrder(t *testing.T) {
	r := newRig(t)
	r.start()
	r.publish(0, "first")
	r.awaitCommitted(0, 1)
	want := []string{"first"}
	r.mu.Lock() // The router hangs.
	for i := range 8 {
		want = append(want, fmt.Sprint(i))
		r.publish(0, fmt.Sprint(i), padding, padding, padding)
		time.Sleep(lanePatience / 2)
	}
	r.mu.Unlock()
	r.await("each line once", func() bool { return slices.Equal(r.stored, want) })
}

func TestEveryRefusalIsLoggedWithNoOtherLinesQuote(t *testing.T) {
	r := newRig(t)
	var lines []string
	for i := range 2 * askedLines {
		lines = append(lines, fmt.Sprint("bad", i))
	}
	r.publish(0, strings.Join(lines, "\n"))
	stop, _ := r.start()
	r.awaitCommitted(0, 1)
	must(0, stop())
	for i, line := range lines {
		want := fmt.Sprintf(`detail="at \"%s\": it is bad" text=%[1]s`+"\n", line)
		if i > askedLines {
			want = `detail="it is bad" text=` + line + "\n"
		}
		if !strings.Contains(r.log.String(), want) {
			t.Fatalf("the log lacks %s", want)
		}
	}
}

func TestLargeLettersAllStayInASmallCompactedTopic(t *testing.T) {
	r := newRig(t)
	const letters = 8
	must(0, r.broker.CreateTopic("refused", 1, map[string]string{"max.message.bytes": "300000", "cleanup.policy": "compact"}))
	for i := range letters {
		text := "bad"
		for len(text) < 100_000+i/(letters-1)*maxLetterBytes {
			text += rand.Text()
		}
		r.publish(0, text)
	}
	r.config.DeadLetter = "refused"
	r.start()
	r.awaitCommitted(0, letters)
	reader, keys := must(kgo.NewClient(append(r.config.Brokers, kgo.ConsumeTopics("refused"))...)), map[string]bool{}
	defer reader.Close()
	for read := 0; read < letters; {
		reader.PollFetches(t.Context()).EachRecord(func(letter *kgo.Record) { read, keys[string(letter.Key)] = read+1, true })
	}
	if len(keys) != letters {
		t.Errorf("compaction would keep only %v", keys)
	}
}

func TestATopicThatIsMadeAnewOnAnOldBrokerEndsTheConsumer(t *testing.T) {
	r := newRig(t, kfake.MaxVersions(kversion.V2_7_0()))
	_, ended := r.start()
	r.publish(0, "old", "old")
	r.awaitCommitted(0, 2)
	r.publish(1, "old") // By its commit, the consumer has had the answer to the last.
	r.awaitCommitted(1, 1)
	must(0, errors.Join(r.broker.DeleteTopic("meters"), r.broker.CreateTopic("meters", 2, nil)))
	r.kafka.PurgeTopicsFromProducing("meters")
	r.publish(0, "a", "b", "c")
	r.await("the consumer's end", func() bool { return len(ended) > 0 })
	if err := <-ended; err == nil {
		t.Fatal("it has ended with no error")
	}
	r.start()
	r.await("each new line", func() bool { return slices.Equal(r.stored, []string{"old", "old", "old", "a", "b", "c"}) })
}

func TestOnlyAFailureThatIsKnownToPassIsWaitedOut(t *testing.T) {
	c := &consumer{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	for failure, passing := range map[error]bool{
		&kgo.ErrDataLoss{ConsumedTo: 100, ResetTo: 50}: false, &kgo.ErrDecompressTooLarge{}: false, kerr.CorruptMessage: false,
		&kgo.ErrGroupSession{Err: kerr.InvalidSessionTimeout}: false, errors.New("new to this program"): false,
		&kgo.ErrGroupSession{Err: kerr.UnknownMemberID}: true, &kgo.ErrGroupSession{Err: io.EOF}: true, kerr.NotLeaderForPartition: true,
		&net.OpError{Op: "dial", Err: errors.New("refused")}: true,
	} {
		if err := c.judge(kgo.FetchError{Err: failure}); (err == nil) != passing {
			t.Errorf("%v gives %v", failure, err)
		}
	}
}

func TestAnAcceptedLossIsCommittedForAnIdlePartition(t *testing.T) {
	r := newRig(t)
	stop, _ := r.start()
	r.publish(0, "read")
	r.awaitCommitted(0, 1)
	must(0, stop())
	r.publish(0, "expires")
	must(0, r.broker.DeleteRecords("meters", 0, 2))
	r.config.AcceptLoss = true
	stop, _ = r.start()
	r.publish(1, "other")
	r.awaitCommitted(1, 1)
	if must(0, stop()); r.committed(0) != 2 {
		t.Errorf("the offset is %d", r.committed(0))
	}
}

func TestRecordsBehindAnOpenTransactionCountAsLag(t *testing.T) {
	r := newRig(t)
	job := must(kgo.NewClient(append(r.config.Brokers, kgo.TransactionalID("job"), kgo.RecordPartitioner(kgo.ManualPartitioner()))...))
	defer job.Close()
	must(0, errors.Join(job.BeginTransaction(), job.ProduceSync(t.Context(), &kgo.Record{Topic: "meters"}).FirstErr()))
	r.publish(0, "a", "b")
	r.start()
	r.await("a lag of 3", func() bool { return strings.Contains(r.log.String(), "lag=3") })
}

func TestAConsumerWaitsForBrokersThatAreAwayAtItsStart(t *testing.T) {
	r := newRig(t)
	r.publish(0, "a")
	r.config.Brokers = append(r.config.Brokers, kgo.RequestRetries(0), kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !strings.Contains(r.log.String(), "waiting for the brokers") {
			return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	r.start()
	r.awaitCommitted(0, 1)
}
