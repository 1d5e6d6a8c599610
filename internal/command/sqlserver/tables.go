package sqlserver

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

//go:embed confine.sql
var confine string

const (
	// schemaPause is how often open sessions look for new fields and labels, all of them together.
	schemaPause = 2 * time.Second
	// schemaPatience is how long a login waits for those, once there are tables. They cannot be had while the labels' group is away.
	schemaPatience = 2 * time.Second
)

// tables keeps PostgreSQL's foreign tables in step with the cluster's fields and labels. The server has no token of its own, so it
// learns of them with those of its readers.
type tables struct {
	postgres *postgres
	log      *slog.Logger
	// lookedAt is when an open session last asked, in Unix nanoseconds.
	lookedAt atomic.Int64
	// columns names the fields and the labels that the tables have. It is nil while there are none.
	columns atomic.Pointer[[]string]

	// The mutex is held during an import, and guards the rest.
	mu      sync.Mutex
	imports int
	// former has the schemas that statements were still reading when they were replaced.
	former []string
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func prepareTables(ctx context.Context, p *postgres, config *Config) (*tables, error) {
	t := &tables{postgres: p, log: config.Log}
	options := "url " + quoted(strings.Join(config.Cluster.URLs, ","))
	if config.CAFile != "" {
		options += ", ca_file " + quoted(authorityFile)
	}
	// An unknown setting is only a placeholder, which pg_settings does not list.
	const needsGuard = `DO $$ BEGIN ASSERT EXISTS (SELECT FROM pg_settings WHERE name = 'wattshed.confined'),
		'the extension is older than this program; build it again with postgres/build'; END $$`
	err := t.asOwner(ctx, "postgres", "", needsGuard, "CREATE DATABASE "+database)
	if err == nil {
		err = t.asOwner(ctx, database, "", confine, "CREATE SERVER wattshed FOREIGN DATA WRAPPER wattshed OPTIONS ("+options+")")
	}
	if err != nil {
		return nil, fmt.Errorf("PostgreSQL cannot be set up: %w", err)
	}
	return t, nil
}

// asOwner runs scripts, each as one transaction, in a session that reads with a token.
func (t *tables) asOwner(ctx context.Context, database, token string, scripts ...string) error {
	conn, err := t.postgres.connect(ctx, owner, database, map[string]string{
		tokenSetting: token, "default_transaction_read_only": "off", "statement_timeout": "1min", "lock_timeout": "100ms",
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, script := range scripts {
		if _, err := conn.Exec(ctx, script).ReadAll(); err != nil {
			return err
		}
	}
	return nil
}

// prepare brings the tables up to date for a login. It fails only if there are none.
func (t *tables) prepare(ctx context.Context, g *guest) error {
	if t.columns.Load() == nil {
		return t.follow(ctx, g)
	}
	ctx, cancel := context.WithTimeout(ctx, schemaPatience)
	defer cancel()
	t.complain(t.follow(ctx, g))
	return nil
}

// review is for an open session, and does nothing if another has just done it.
func (t *tables) review(ctx context.Context, g *guest) {
	last, now := t.lookedAt.Load(), time.Now().UnixNano()
	if age := time.Duration(now - last); age.Abs() >= schemaPause && t.lookedAt.CompareAndSwap(last, now) {
		t.complain(t.follow(ctx, g))
	}
}

func (t *tables) complain(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		t.log.Warn("the tables may lack new fields or labels", "error", err)
	}
}

func columnsOf(schema client.Schema) []string {
	return slices.Concat(schema.Fields, []string{""}, schema.Labels)
}

func (t *tables) have(schema client.Schema) bool {
	have := t.columns.Load()
	return have != nil && slices.Equal(*have, columnsOf(schema))
}

// follow imports the tables again if the cluster's fields or labels differ from theirs.
//
// To alter a table waits for all its readers, and makes new ones wait meanwhile. So the new tables are made in another schema, which
// then takes the name of the old. That needs no lock on any table.
func (t *tables) follow(ctx context.Context, g *guest) error {
	schema, err := g.cluster.Schema(ctx)
	if err != nil || t.have(schema) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.have(schema) {
		return nil
	}
	// An import that was cut off might have been made, unknown to this process.
	ctx = context.WithoutCancel(ctx)
	t.imports++
	former := fmt.Sprint("wattshed_former_", t.imports)
	if err := t.asOwner(ctx, database, g.token, `
		REVOKE ALL ON SCHEMA public FROM reader;
		ALTER SCHEMA public RENAME TO `+former+`;
		CREATE SCHEMA public;
		IMPORT FOREIGN SCHEMA wattshed FROM SERVER wattshed INTO public;
		GRANT USAGE ON SCHEMA public TO reader;
		GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader`); err != nil {
		return err
	}
	t.columns.Store(new(columnsOf(schema)))
	t.log.Info("made the tables", "fields", schema.Fields, "labels", schema.Labels)
	t.former = slices.DeleteFunc(append(t.former, former), func(name string) bool {
		return t.asOwner(ctx, database, "", "DROP SCHEMA "+name+" CASCADE") == nil
	})
	return nil
}
