package clients

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// A broker holds messages for a program that carries them to a cluster.
type broker interface {
	// carrier returns that program, not yet started.
	carrier(url string) *program
	// publish returns nil once the broker has confirmed all the messages.
	publish(ctx context.Context, messages []string) error
	// crash ends the broker and starts it again. It returns for how long before that confirmed messages may be lost.
	crash() time.Duration
}

func TestTelegrafCarriesEveryMessageFromMQTTWhileEachPartIsKilled(t *testing.T) {
	carryThroughKills(t, newMosquitto)
}

func TestConsumeCarriesEveryMessageFromKafkaWhileEachPartIsKilled(t *testing.T) {
	carryThroughKills(t, func(t *testing.T) broker { return newKafka(t) })
}

func TestABacklogOfSmallAndLargeMessagesIsCarried(t *testing.T) {
	t.Parallel()
	t.Run("mqtt", func(t *testing.T) { carryBacklog(t, newMosquitto(t)) })
	t.Run("kafka", func(t *testing.T) { carryBacklog(t, newKafka(t)) })
}

// subscribe starts a carrier, and waits until it works. An MQTT broker keeps nothing for a subscriber that it has never seen.
func subscribe(t *testing.T, b broker, cluster *local.Cluster) *program {
	carrier, reader := b.carrier(cluster.RouterURLs()[0]), localtest.Client(t, cluster)
	carrier.start()
	first := []reading{{Meter: "first", Millis: time.Now().UnixMilli(), Voltage: 1, Load: 1}}
	localtest.Eventually(t, func() error {
		return errors.Join(b.publish(t.Context(), inMessages(first)), audit(t.Context(), reader, "first", first, time.Now()))
	})
	return carrier
}

func carryBacklog(t *testing.T, b broker) {
	breadth.FullOnly(t, "it sends 90 MB")
	cluster := localtest.Start(t, local.Config{Settings: []string{"--autopilot=false"}})
	carrier := subscribe(t, b, cluster)
	carrier.kill()
	var sent []reading
	var messages []string
	for i, now := 0, time.Now().UnixMilli(); i < 1000; i++ {
		sent = append(sent, reading{Meter: fmt.Sprintf("m/%04d", i), Millis: now, Voltage: 1, Load: 1})
		padding := strings.Repeat("\n# "+strings.Repeat("x", 1000), i%2*80)
		if i < 35 {
			padding = strings.Repeat("\n# "+strings.Repeat("x", 1000), 1300) + "\n" + strings.Repeat("x", 100_000)
		}
		messages = append(messages, fmt.Sprintf("reading,meter=%s voltage=1,load=1 %d%s", sent[i].Meter, now, padding))
	}
	localtest.Must(t, b.publish(t.Context(), messages))
	carrier.start()
	reader := localtest.Client(t, cluster)
	localtest.Eventually(t, func() error { return audit(t.Context(), reader, "m/", sent, time.Now()) })
}

func carryThroughKills(t *testing.T, newBroker func(*testing.T) broker) {
	t.Parallel()
	b := newBroker(t)
	cluster := localtest.Start(t, local.Config{Settings: []string{"--autopilot=false"}})
	reader := localtest.Client(t, cluster)
	carrier := subscribe(t, b, cluster)
	p := &publisher{broker: b}

	stop := p.start(t.Context())
	defer stop()
	restart := func(processes []*local.Process, meanwhile func()) {
		for _, process := range processes {
			process.Kill()
		}
		time.Sleep(outage / 2)
		meanwhile()
		time.Sleep(outage / 2)
		for _, process := range processes {
			localtest.Must(t, process.Start())
		}
	}
	for _, fault := range []func(){
		carrier.crash,
		func() { p.repeat(b.crash()) },
		func() { restart([]*local.Process{cluster.Process("s1"), cluster.Process("s2")}, func() {}) },
		func() { restart([]*local.Process{cluster.Process("s2"), cluster.Process("s3")}, carrier.crash) },
		func() { restart(cluster.Processes(), carrier.crash) },
	} {
		// Each fault strikes while messages flow, and none of those before it is missing.
		time.Sleep(time.Second)
		sent := p.sent()
		until := time.UnixMilli(sent[len(sent)-1].Millis + 1)
		localtest.Eventually(t, func() error { return audit(t.Context(), reader, "m/", sent, until) })
		fault()
	}
	time.Sleep(time.Second)
	stop()
	localtest.Eventually(t, func() error { return audit(t.Context(), reader, "m/", p.sent(), time.Now()) })
}

// A publisher sends rounds of readings to a broker, among messages that Wattshed must refuse.
type publisher struct {
	broker broker

	mu      sync.Mutex
	rounds  [][]reading
	pending int // the first round that the broker is not known to have
}

func (p *publisher) start(ctx context.Context) (stop func()) {
	feeding, cancel := context.WithCancel(ctx)
	made := make(chan []reading, backlog)
	var running sync.WaitGroup
	running.Go(func() {
		feed(feeding, "m", made)
		close(made)
	})
	running.Go(func() {
		for round := range made {
			p.mu.Lock()
			p.rounds = append(p.rounds, round)
			for p.pending < len(p.rounds) && ctx.Err() == nil {
				if p.broker.publish(ctx, inMessages(p.rounds[p.pending])) == nil {
					p.pending++
				} else {
					time.Sleep(period)
				}
			}
			p.mu.Unlock()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// repeat has the rounds of the last while sent again.
func (p *publisher) repeat(last time.Duration) {
	since := time.Now().Add(-last).UnixMilli()
	p.mu.Lock()
	defer p.mu.Unlock()
	for last > 0 && p.pending > 0 && p.rounds[p.pending-1][0].Millis >= since {
		p.pending--
	}
}

// sent returns the readings so far, in the order of an answer.
func (p *publisher) sent() []reading {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := slices.Concat(p.rounds...)
	slices.SortStableFunc(all, func(a, b reading) int { return strings.Compare(a.Meter, b.Meter) })
	return all
}

// inMessages puts a few readings in each message, and adds what a faulty meter might send.
func inMessages(round []reading) (messages []string) {
	escaper := strings.NewReplacer(" ", `\ `, ",", `\,`, "=", `\=`)
	for few := range slices.Chunk(round, 4) {
		var text strings.Builder
		for _, r := range few {
			fmt.Fprintf(&text, "reading,meter=%s voltage=%v,load=%di %d\n", escaper.Replace(r.Meter), r.Voltage, r.Load, r.Millis)
		}
		messages = append(messages, text.String())
	}
	messages[0] = "reading,meter=faulty current=1 1\n" + messages[0]
	return append([]string{"\x1f\x8b\x08 as gzip begins", "", `{"cut": "`, "\xff{{.}}\\"}, messages...)
}

// A program is a process that ends with the test.
type program struct {
	t         *testing.T
	args, env []string
	command   *exec.Cmd
}

func (p *program) start() {
	if p.command == nil {
		p.t.Cleanup(p.kill)
	}
	p.command = exec.Command(p.args[0], p.args[1:]...)
	p.command.Env, p.command.Stderr = p.env, p.t.Output()
	localtest.Must(p.t, p.command.Start())
}

func (p *program) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}

func (p *program) crash() {
	p.kill()
	p.start()
}

func freePort(t *testing.T) int {
	address, err := ports.Reserve()
	localtest.Must(t, err)
	return int(netip.MustParseAddrPort(address).Port())
}

// mosquitto is the real broker on the supplied settings.
type mosquitto struct {
	program
	url    string
	client mqtt.Client
}

func newMosquitto(t *testing.T) broker {
	need(t, "mosquitto")
	need(t, "telegraf")
	supplied, err := os.ReadFile("../../deploy/mosquitto.conf")
	localtest.Must(t, err)
	dir, port := t.TempDir(), freePort(t)
	file := filepath.Join(dir, "conf")
	const own = "listener %d 127.0.0.1\nallow_anonymous true\nuser root\nlog_type error\npersistence_location %s/\n"
	localtest.Must(t, os.WriteFile(file, fmt.Appendf(supplied, own, port, dir), 0o600))
	m := &mosquitto{program: program{t: t, args: []string{"mosquitto", "-c", file}}, url: fmt.Sprint("tcp://127.0.0.1:", port)}
	m.start()
	m.client = mqtt.NewClient(mqtt.NewClientOptions().AddBroker(m.url).SetAutoReconnect(false))
	t.Cleanup(func() { m.client.Disconnect(0) })
	return m
}

func (m *mosquitto) carrier(url string) *program {
	return &program{t: m.t, args: []string{"telegraf", "--config", "../../deploy/telegraf-mqtt.conf"},
		env: []string{"MQTT_SERVER=" + m.url, "WATTSHED_URL=" + url, "READINGS_PRECISION=ms"}}
}

func (m *mosquitto) publish(_ context.Context, messages []string) error {
	if !m.client.IsConnectionOpen() {
		m.client.Connect().Wait() // If that fails, so does each message.
	}
	var tokens []mqtt.Token
	for _, message := range messages {
		tokens = append(tokens, m.client.Publish("meters/north", 1, false, message))
	}
	for _, token := range tokens {
		if !token.WaitTimeout(outage) || token.Error() != nil {
			return fmt.Errorf("the broker did not confirm a message: %w", token.Error())
		}
	}
	return nil
}

func (m *mosquitto) crash() time.Duration {
	m.program.crash()
	return 3 * time.Second // It counts its interval in whole seconds, and saves once that has been exceeded.
}

// kafka is franz-go's kfake, which speaks Kafka's protocol and keeps its topics and offsets in a folder.
type kafka struct {
	t       *testing.T
	options []kfake.Opt
	cluster *kfake.Cluster
	client  *kgo.Client
}

func newKafka(t *testing.T) *kafka {
	k := &kafka{t: t, options: []kfake.Opt{kfake.Ports(freePort(t)), kfake.SeedTopics(3, "meters", "refused"), kfake.DataDir(t.TempDir())}}
	k.start()
	t.Cleanup(func() { k.cluster.Close() })
	var err error
	k.client, err = kgo.NewClient(kgo.SeedBrokers(k.cluster.ListenAddrs()...), kgo.DefaultProduceTopic("meters"),
		kgo.RecordPartitioner(kgo.RoundRobinPartitioner()), kgo.MetadataMinAge(period), kgo.ProducerBatchMaxBytes(2<<20))
	localtest.Must(t, err)
	t.Cleanup(k.client.Close)
	return k
}

func (k *kafka) start() {
	var err error
	k.cluster, err = kfake.NewCluster(k.options...)
	localtest.Must(k.t, err)
}

func (k *kafka) carrier(url string) *program { return k.consumer(url, "--precision=ms") }

func (k *kafka) consumer(url string, flags ...string) *program {
	return &program{t: k.t, args: append([]string{localtest.Binary(k.t), "consume", "--url", url, "--brokers", k.cluster.ListenAddrs()[0], "--topic=meters"}, flags...)}
}

func (k *kafka) publish(ctx context.Context, messages []string) error {
	var records []*kgo.Record
	for _, message := range messages {
		records = append(records, kgo.StringRecord(message))
	}
	return k.client.ProduceSync(ctx, records...).FirstErr()
}

func (k *kafka) crash() time.Duration {
	k.cluster.Close()
	k.start()
	return 0
}
