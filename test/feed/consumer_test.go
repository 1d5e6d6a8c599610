package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// A consumer is this program, run with ledgerVariable set. It appends each reading to its ledger as a line, so one that came twice would
// show. A line with a cursor commits those before it.
const ledgerVariable = "FEED_TEST_LEDGER"

func spell(meter string, stamp int64, load float64) string {
	return fmt.Sprint(meter, " ", stamp, " ", load)
}

// committed returns the ledger up to its last whole cursor, and that cursor.
func committed(path string) (text []byte, cursor client.Cursor, err error) {
	if text, err = os.ReadFile(path); err != nil {
		return nil, cursor, err
	}
	text = text[:bytes.LastIndex(text, []byte("}\n"))+2]
	return text, cursor, json.Unmarshal(text[bytes.LastIndexByte(text, '{'):], &cursor)
}

func consume(path, prefix string, urls []string) error {
	ledger, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	rollback := func(error) error {
		text, _, err := committed(path)
		if err != nil {
			return err
		}
		return ledger.Truncate(int64(len(text)))
	}
	if err := rollback(nil); err != nil {
		return err
	}
	_, cursor, _ := committed(path)
	api, err := client.New(client.Config{URLs: urls})
	if err != nil {
		return err
	}
	return api.Follow(context.Background(), cursor, client.Feed{
		Prefix: prefix, Span: 5 * time.Second, Every: 100 * time.Millisecond, Rollback: rollback,
		Store: func(row *client.Row) error {
			// Like a database, it takes a while, so that kills fall within batches too.
			if row.Time.UnixNano()%20 == 0 {
				time.Sleep(time.Millisecond)
			}
			_, err := fmt.Fprintln(ledger, spell(row.Meter, row.Time.UnixNano(), row.Fields[0].Sum))
			return err
		},
		Commit: func(next client.Cursor) error { return json.NewEncoder(ledger).Encode(next) },
	})
}

type consumer struct {
	*testing.T
	ledger    string
	arguments []string
}

func newConsumer(t *testing.T, c *local.Cluster, prefix string, from time.Time) *consumer {
	ledger := filepath.Join(t.TempDir(), "ledger")
	first, _ := json.Marshal(client.Cursor{From: from})
	localtest.Must(t, os.WriteFile(ledger, append(first, '\n'), 0o600))
	return &consumer{t, ledger, append([]string{prefix}, c.RouterURLs()...)}
}

// start runs the consumer until kill is called. It must not end by itself.
func (c *consumer) start() (kill func()) {
	cmd, said := exec.CommandContext(c.Context(), os.Args[0], c.arguments...), new(bytes.Buffer)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), ledgerVariable+"="+c.ledger), said, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		c.Error(err)
		return func() {}
	}
	return func() {
		if _, _ = cmd.Process.Kill(), cmd.Wait(); said.Len() > 0 {
			c.Errorf("the consumer of %q ended with: %s", c.arguments[0], said)
		}
	}
}

// readingsUpTo lets the consumer pass a time, and returns all that it has committed.
func (c *consumer) readingsUpTo(end time.Time) []string {
	defer c.start()()
	var ledger []byte
	localtest.Eventually(c, func() error {
		text, cursor, err := committed(c.ledger)
		if ledger = text; err == nil && cursor.From.Before(end) {
			err = fmt.Errorf("the consumer of %q is at %v, short of %v", c.arguments[0], cursor.From, end)
		}
		return err
	})
	return slices.DeleteFunc(strings.Split(strings.TrimSpace(string(ledger)), "\n"), func(line string) bool { return line[0] == '{' })
}
