package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
)

//go:embed chdb.py
var chdbServer string

const clickHouseTable = `CREATE TABLE readings
(id String, ts UInt64, voltage Decimal(9,1), load Decimal(9,3), temperature Decimal(9,1))
ENGINE = MergeTree PARTITION BY intDiv(ts, 86400000) ORDER BY (id, ts)`

// clickHouse is that engine at its fastest: large inserts of its own binary rows, one copy and no sync.
type clickHouse struct{ peer }

func (c *clickHouse) start(ctx context.Context, s setup, dir string) (pids []int, err error) {
	c.address, err = ports.Reserve()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(c.address)
	files := map[string]string{"chdb.py": chdbServer}
	pids, err = c.launch(ctx, s, dir, files, "python3", "chdb.py", s.chdb, port, strconv.Itoa(len(s.cpus)))
	if err != nil {
		return nil, err
	}
	_, err = c.query(ctx, "CSV", clickHouseTable)
	return pids, err
}

func (c *clickHouse) query(ctx context.Context, format, sql string) ([]byte, error) {
	var answer bytes.Buffer
	err := c.call(ctx, http.MethodPost, "/query?format="+format, []byte(sql), &answer)
	return answer.Bytes(), err
}

func (*clickHouse) writePoints() int { return 100_000 }

func (*clickHouse) encode(dst []byte, f *fleet.Fleet, batch fleet.BatchID) []byte {
	idBytes := uint64(f.Config().IDBytes)
	for report := range f.Reports(batch) {
		dst = report.Meter.AppendID(binary.AppendUvarint(dst, idBytes))
		dst = binary.LittleEndian.AppendUint64(dst, uint64(report.Stamp()/1e6))
		for _, scaled := range report.Scaled() {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(scaled))
		}
	}
	return dst
}

func (c *clickHouse) write(ctx context.Context, body []byte) error {
	return c.call(ctx, http.MethodPost, "/insert", body, io.Discard)
}

func (*clickHouse) deferral() time.Duration { return 0 }

func (c *clickHouse) total(ctx context.Context, from, to time.Time, step time.Duration) (totals, error) {
	const rowBytes = 3 * 8
	rows, err := c.query(ctx, "RowBinary", fmt.Sprintf(
		"SELECT intDiv(ts, %d) AS step, count(), toUInt64(sum(load) * 1000) FROM readings WHERE ts >= %d AND ts < %d GROUP BY step",
		step.Milliseconds(), from.UnixMilli(), to.UnixMilli()))
	all, word := totals{}, binary.LittleEndian.Uint64
	for ; len(rows) >= rowBytes; rows = rows[rowBytes:] {
		all[int64(word(rows))*step.Milliseconds()] = total{word(rows[8:]), word(rows[16:])}
	}
	return all, err
}

func (c *clickHouse) latest(ctx context.Context, out io.Writer) (csvLayout, error) {
	// This reads in the table's own order, and takes about half as long as grouping with argMax.
	const sql = "SELECT * FROM readings ORDER BY id DESC, ts DESC LIMIT 1 BY id"
	return 2, c.call(ctx, http.MethodPost, "/query?format=CSVWithNames", []byte(sql), out)
}

func (c *clickHouse) read(ctx context.Context, meter string, from, to time.Time) (all []reading, err error) {
	const rowBytes = 8 + 3*4
	rows, err := c.query(ctx, "RowBinary", fmt.Sprintf(
		"SELECT ts, voltage, load, temperature FROM readings WHERE id = '%s' AND ts >= %d AND ts < %d ORDER BY ts",
		meter, from.UnixMilli(), to.UnixMilli()))
	for ; len(rows) >= rowBytes; rows = rows[rowBytes:] {
		r := reading{stamp: int64(binary.LittleEndian.Uint64(rows))}
		for i := range r.scaled {
			r.scaled[i] = uint64(binary.LittleEndian.Uint32(rows[8+4*i:]))
		}
		all = append(all, r)
	}
	return all, err
}

// diskBytes leaves out the parts that a merge has replaced, which stay on disk for some minutes.
func (c *clickHouse) diskBytes(ctx context.Context) (float64, error) {
	answer, err := c.query(ctx, "CSV", "SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'readings'")
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(strings.TrimSpace(string(answer)), 64)
}
