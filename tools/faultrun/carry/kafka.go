package carry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	topic, deadLetters, group = "readings", "refused", "wattshed"
	// A consumer lives up to longestLife, and is then killed or asked to stop.
	longestLife = 40 * time.Second
	// commitPatience outlasts any fault but the lasting ones, and the takeover from a killed consumer.
	commitPatience = 90 * time.Second
)

// A pipeline is a Kafka topic, and `wattshed consume` behind it. A committed offset promises that each line before it is stored, or
// is among the dead letters.
type pipeline struct {
	broker   *kfake.Cluster
	producer *kgo.Client
	stop     context.CancelFunc
	running  sync.WaitGroup

	mu        sync.Mutex
	committed map[int32]int64
	letters   map[position][]record.Refusal
	failure   error
}

type position struct {
	partition int32
	offset    int64
}

func startPipeline(binary, dir string, routers []string) (_ *pipeline, err error) {
	p := &pipeline{letters: map[position][]record.Refusal{}}
	if p.broker, err = kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(3, topic), kfake.SeedTopics(1, deadLetters)); err != nil {
		return nil, err
	}
	address := p.broker.ListenAddrs()[0]
	if p.producer, err = kgo.NewClient(kgo.SeedBrokers(address), kgo.DefaultProduceTopic(topic), kgo.ConsumeTopics(deadLetters)); err != nil {
		p.broker.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	args := []string{binary, "consume", "--url", strings.Join(routers, ","), "--brokers", address, "--topic", topic, "--dead-letter", deadLetters}
	p.running.Go(func() { p.keepConsuming(ctx, args, filepath.Join(dir, "consume.log")) })
	p.running.Go(func() { p.watch(ctx) })
	return p, nil
}

// close returns why a consumer ended by itself, if one did.
func (p *pipeline) close() error {
	p.stop()
	p.running.Wait()
	p.producer.Close()
	p.broker.Close()
	return p.failure
}

func (p *pipeline) keepConsuming(ctx context.Context, args []string, logName string) {
	// The signal that ends a consumer with this program comes when the thread that forked ends, so that thread is kept.
	runtime.LockOSThread()
	log, err := os.Create(logName)
	if p.failure = err; err != nil {
		return
	}
	defer log.Close()
	for ctx.Err() == nil && p.failure == nil {
		life, end := context.WithTimeout(ctx, longestLife/4+rand.N(longestLife*3/4))
		consumer := exec.CommandContext(life, args[0], args[1:]...)
		consumer.Stdout, consumer.Stderr, consumer.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if rand.N(3) > 0 {
			consumer.Cancel, consumer.WaitDelay = func() error { return consumer.Process.Signal(syscall.SIGTERM) }, 5*time.Second
		}
		if err := consumer.Run(); life.Err() == nil {
			p.failure = errors.Join(fmt.Errorf("consume ended by itself; see %s", logName), err)
		}
		end()
	}
}

// watch notes the committed offsets, each only after all dead letters that were written by then.
func (p *pipeline) watch(ctx context.Context) {
	admin, read := kadm.NewClient(p.producer), int64(0)
	for load.Sleep(ctx, 200*time.Millisecond) {
		offsets, offsetsErr := admin.FetchOffsets(ctx, group)
		ends, err := admin.ListEndOffsets(ctx, deadLetters)
		if offsetsErr != nil || err != nil {
			continue // The group may not be there yet.
		}
		for read < ends[deadLetters][0].Offset && ctx.Err() == nil {
			p.producer.PollFetches(ctx).EachRecord(func(letter *kgo.Record) {
				p.noteLetter(letter)
				read = letter.Offset + 1
			})
		}
		committed := map[int32]int64{}
		for partition, offset := range offsets[topic] {
			committed[partition] = offset.At
		}
		p.mu.Lock()
		p.committed = committed
		p.mu.Unlock()
	}
}

func (p *pipeline) noteLetter(letter *kgo.Record) {
	headers := map[string]string{}
	for _, h := range letter.Headers {
		headers[strings.TrimPrefix(h.Key, "wattshed-")] = string(h.Value)
	}
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(headers[name], 10, 64) // A letter that names no line leaves that one owed.
		return n
	}
	at := position{int32(number("partition")), number("offset")}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.letters[at] = append(p.letters[at], record.Refusal{Reason: headers["reason"], Lines: []int{int(number("line"))}})
}

// carry publishes the body as one record, and waits until its offset is committed.
func (p *pipeline) carry(random *rand.Rand, body string) record.Write {
	write := record.Write{Via: "consume"}
	sent, err := p.producer.ProduceSync(context.Background(), kgo.KeyStringRecord(fmt.Sprint(random.Uint32()), body)).First()
	if err != nil {
		return conclude(write, err)
	}
	for deadline := time.Now().Add(commitPatience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		p.mu.Lock()
		isCommitted, letters := p.committed[sent.Partition] > sent.Offset, p.letters[position{sent.Partition, sent.Offset}]
		p.mu.Unlock()
		if isCommitted {
			refused := map[int]bool{} // After a kill, a line may be there twice.
			for _, letter := range letters {
				refused[letter.Lines[0]] = true
			}
			write.Refused, write.Accepted = letters, strings.Count(body, "\n")-len(refused)
			return conclude(write, nil)
		}
	}
	return conclude(write, errors.New("its offset was not committed"))
}
