package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const clickHouseTable = `CREATE TABLE readings
(id String, ts UInt64, voltage Decimal(9,1), load Decimal(9,3), temperature Decimal(9,1))
ENGINE = MergeTree PARTITION BY intDiv(ts, 86400000) ORDER BY (id, ts)`

const clickHouseConfig = `<yandex>
<logger><level>warning</level><console>1</console></logger>
<listen_host>127.0.0.1</listen_host><http_port>%s</http_port>
<path>./data/</path><mark_cache_size>5368709120</mark_cache_size>
<profiles><default><max_threads>%d</max_threads></default></profiles>
<users><default><password></password><networks><ip>127.0.0.1</ip></networks>
<profile>default</profile><quota>default</quota></default></users>
<quotas><default></default></quotas>
</yandex>`

// clickHouse takes its own binary rows, which spares it all parsing.
type clickHouse struct{ peer }

func (c *clickHouse) start(ctx context.Context, s setup, dir string) (pids []int, err error) {
	if c.address, err = freeAddress(); err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(c.address)
	files := map[string]string{"config.xml": fmt.Sprintf(clickHouseConfig, port, len(s.cpus))}
	if pids, err = c.launch(ctx, s, dir, files, "clickhouse-server", "--config-file=config.xml"); err != nil {
		return nil, err
	}
	_, err = c.query(ctx, clickHouseTable, nil)
	return pids, err
}

func (c *clickHouse) query(ctx context.Context, sql string, body []byte) ([]byte, error) {
	return c.call(ctx, http.MethodPost, "/?query="+url.QueryEscape(sql), body)
}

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
	_, err := c.query(ctx, "INSERT INTO readings FORMAT RowBinary", body)
	return err
}

func (c *clickHouse) read(ctx context.Context, meter string, from, to time.Time) (all []reading, err error) {
	const rowBytes = 8 + 3*4
	rows, err := c.query(ctx, fmt.Sprintf(
		"SELECT ts, voltage, load, temperature FROM readings WHERE id = '%s' AND ts >= %d AND ts < %d ORDER BY ts FORMAT RowBinary",
		meter, from.UnixMilli(), to.UnixMilli()), nil)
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
	answer, err := c.query(ctx, "SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'readings'", nil)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(strings.TrimSpace(string(answer)), 64)
}
