package clients

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// A chain is a topic in front of a cluster.
type chain struct {
	*kafka
	cluster *local.Cluster
	reader  *client.Client
	url     string
	now     int64
}

func newChain(t *testing.T) *chain {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Settings: []string{"--autopilot=false"}})
	return &chain{newKafka(t), cluster, localtest.Client(t, cluster), cluster.RouterURLs()[0], time.Now().UnixMilli() - 1}
}

func (c *chain) line(meter string, load int) string {
	return fmt.Sprintf("r,meter=%s voltage=1,load=%d %d", meter, load, c.now)
}

// awaitStored waits until those meters, and no others, each have a reading with a load of 1.
func (c *chain) awaitStored(meters ...string) {
	c.t.Helper()
	var want []reading
	for _, meter := range meters {
		want = append(want, reading{meter, c.now, 1, 1})
	}
	localtest.Eventually(c.t, func() error { return audit(c.t.Context(), c.reader, "", want, time.Now()) })
}

// uncommitted returns how many records lie beyond the group's offsets.
func (c *chain) uncommitted() (records int64) {
	admin := kadm.NewClient(c.client)
	ends, err := admin.ListEndOffsets(c.t.Context(), "meters")
	localtest.Must(c.t, err)
	committed, _ := admin.FetchOffsets(c.t.Context(), "wattshed") // A group that is not there has committed nothing.
	for partition, end := range ends["meters"] {
		records += end.Offset - max(0, committed["meters"][partition].At)
	}
	return records
}

func (c *chain) awaitCommitted() {
	localtest.Eventually(c.t, func() error {
		if n := c.uncommitted(); n > 0 {
			return fmt.Errorf("%d records are not committed", n)
		}
		return nil
	})
}

// requireFailure runs a program that must end by itself, and name a cause.
func (p *program) requireFailure(cause string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	said, err := exec.CommandContext(ctx, p.args[0], p.args[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(said), cause) {
		p.t.Errorf("%v ended with %v, and not with %q: %s", p.args[1:], err, cause, said)
	}
}

func (p *program) stop() {
	localtest.Must(p.t, errors.Join(p.command.Process.Signal(syscall.SIGTERM), p.command.Wait()))
}

func TestAnAbortedTransactionIsNeverStored(t *testing.T) {
	c := newChain(t)
	producer, err := kgo.NewClient(kgo.SeedBrokers(c.kafka.cluster.ListenAddrs()...), kgo.DefaultProduceTopic("meters"), kgo.TransactionalID("job"))
	localtest.Must(t, err)
	defer producer.Close()
	c.carrier(c.url).start()
	for _, step := range []struct {
		line string
		end  kgo.TransactionEndTry
	}{{c.line("a", 111), kgo.TryAbort}, {c.line("a", 1), kgo.TryCommit}, {c.line("b", 1), kgo.TryAbort}} {
		localtest.Must(t, producer.BeginTransaction())
		localtest.Must(t, producer.ProduceSync(t.Context(), kgo.KeyStringRecord("a", step.line)).FirstErr())
		time.Sleep(time.Second) // The consumer may fetch while the transaction is open.
		localtest.Must(t, producer.EndTransaction(t.Context(), step.end))
	}
	c.awaitCommitted()
	c.awaitStored("a")
}

// deadLetters returns the reason, the line's number and the text of so many.
func (c *chain) deadLetters(count int) (letters []string) {
	reader, err := kgo.NewClient(kgo.SeedBrokers(c.kafka.cluster.ListenAddrs()...), kgo.ConsumeTopics("refused"))
	localtest.Must(c.t, err)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	for len(letters) < count && ctx.Err() == nil {
		reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
			headers := map[string][]byte{}
			for _, h := range r.Headers {
				headers[h.Key] = h.Value
			}
			letters = append(letters, fmt.Sprintf("%s %s %s", headers["wattshed-reason"], headers["wattshed-line"], r.Value))
		})
	}
	slices.Sort(letters)
	return letters
}

func TestWhatIsRefusedForGoodIsInTheDeadLetterTopic(t *testing.T) {
	t.Parallel()
	t.Run("line", func(t *testing.T) {
		c := newChain(t)
		localtest.Must(t, c.publish(t.Context(), []string{"\ufeff" + c.line("a", 1) + "\r\n\njunk\n" + c.line("a", 2), "", "\x1f\x8b", c.line("b", 1) + "\n"}))
		c.consumer(c.url, "--precision=ms", "--dead-letter=refused", "--parallel=1").start()
		c.requireLetters("conflict 4 "+c.line("a", 2), "invalid 1 \x1f\x8b", "invalid 3 junk")
	})
	t.Run("json", func(t *testing.T) {
		c := newChain(t)
		object := func(meter, fields string) string {
			return fmt.Sprintf(`{"meter":%q,"time":%d,%s}`, meter, c.now, fields)
		}
		a, b := object("a", `"voltage":1,"load":1`), object("b", `"voltage":1,"load":1`)
		text, unknown, cut := object("c", `"load":"1"`), object("c", `"current":1`), "["+object("c", `"load":1`)
		localtest.Must(t, c.publish(t.Context(), []string{"[" + text + "," + a + "," + unknown + "]", cut, "", b}))
		c.consumer(c.url, "--format=json", "--dead-letter=refused", "--parallel=1").start()
		c.requireLetters("invalid 1 "+cut, "invalid 1 "+text, "invalid 3 "+unknown)
	})
}

func (c *chain) requireLetters(want ...string) {
	c.awaitCommitted()
	c.awaitStored("a", "b")
	if got := c.deadLetters(len(want)); !slices.Equal(got, want) {
		c.t.Errorf("the dead letters are %q, want %q", got, want)
	}
}

func TestNoOffsetIsCommittedForWhatIsNotStored(t *testing.T) {
	c := newChain(t)
	localtest.Must(t, c.publish(t.Context(), []string{c.line("a", 1), "junk", c.line("b", 1)}))
	answering := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	c.carrier(answering(http.StatusUnauthorized)).requireFailure("token")
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusRequestTimeout, http.StatusServiceUnavailable} {
		metrics := fmt.Sprint("127.0.0.1:", freePort(t))
		p := c.consumer(answering(status), "--metrics", metrics)
		p.start()
		localtest.Eventually(t, func() error { return hasMetric(metrics, "wattshed_consume_lag_records 3") })
		time.Sleep(2 * time.Second) // longer than between two commits
		p.stop()
		if n := c.uncommitted(); n != 3 {
			t.Fatalf("after answers of %d, only %d records are uncommitted", status, n)
		}
	}
	c.carrier(c.url).start()
	c.awaitStored("a", "b")
	c.awaitCommitted()
}

func hasMetric(address, line string) error {
	answer, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return errors.Join(err, localtest.Contains(string(text), line+"\n"))
}

func TestAConsumerWhoseOffsetsAreGoneStops(t *testing.T) {
	c := newChain(t)
	publish := func(meter string) {
		localtest.Must(t, c.publish(t.Context(), slices.Repeat([]string{c.line(meter, 1)}, 3)))
	}
	publish("a")
	first := c.carrier(c.url)
	first.start()
	c.awaitCommitted()
	first.stop()

	publish("expired")
	admin := kadm.NewClient(c.client)
	ends, err := admin.ListEndOffsets(t.Context(), "meters")
	localtest.Must(t, err)
	_, err = admin.DeleteRecords(t.Context(), ends.Offsets())
	localtest.Must(t, err)
	publish("b")
	c.carrier(c.url).requireFailure("--accept-loss")
	c.consumer(c.url, "--precision=ms", "--accept-loss").start()
	c.awaitStored("a", "b")
}

func TestConsumersThatComeAndGoShareAGroup(t *testing.T) {
	c := newChain(t)
	p := &publisher{broker: c.kafka}
	stop := p.start(t.Context())
	defer stop()
	consumers := []*program{c.carrier(c.url), c.carrier(c.url), c.carrier(c.url)}
	for _, step := range []func(){consumers[0].start, consumers[1].start, consumers[2].start, consumers[0].stop, consumers[1].kill, consumers[0].start} {
		step()
		time.Sleep(2 * time.Second)
	}
	stop()
	localtest.Eventually(t, func() error { return audit(t.Context(), c.reader, "m/", p.sent(), time.Now()) })
	c.awaitCommitted()
}

func TestAConsumerTakesTLSAndSASL(t *testing.T) {
	c, server := newChain(t), httptest.NewTLSServer(nil)
	server.Close()
	authority := filepath.Join(t.TempDir(), "ca.crt")
	localtest.Must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	mechanisms, secure := []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}, []kfake.Opt{kfake.EnableSASL(), kfake.TLS(&tls.Config{Certificates: server.TLS.Certificates})}
	for _, mechanism := range mechanisms {
		secure = append(secure, kfake.Superuser(mechanism, "user", "secret"))
	}
	c.options = slices.Concat(secure, []kfake.Opt{kfake.SeedTopics(1, "meters")})
	c.crash()
	producer, err := kgo.NewClient(kgo.SeedBrokers(c.kafka.cluster.ListenAddrs()...), kgo.SASL(plain.Auth{User: "user", Pass: "secret"}.AsMechanism()),
		kgo.DialTLSConfig(server.Client().Transport.(*http.Transport).TLSClientConfig))
	localtest.Must(t, err)
	defer producer.Close()
	localtest.Must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "meters", Value: []byte(c.line("a", 1))}).FirstErr())
	for _, mechanism := range mechanisms {
		flags := []string{"--precision=ms", "--group", mechanism, "--sasl", mechanism, "--sasl-user=user", "--sasl-password=secret", "--kafka-ca", authority}
		c.consumer(c.url, append(flags, "--sasl-password=wrong")...).requireFailure("SASL")
		c.consumer(c.url, append(flags, "--dead-letter=absent")...).requireFailure(`"absent"`)
		metrics := fmt.Sprint("127.0.0.1:", freePort(t))
		c.consumer(c.url, append(flags, "--metrics", metrics)...).start()
		localtest.Eventually(t, func() error { return hasMetric(metrics, "wattshed_consume_stored_total 1") })
	}
	c.awaitStored("a")
}
