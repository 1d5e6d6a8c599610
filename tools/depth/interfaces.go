package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// digest stands for the rows of an answer, which may be too many to keep.
type digest struct {
	rows int
	hash uint64
	// ranked is set for a ranking, whose ties PromQL may break in any way.
	ranked bool
	// unordered is set for an export, in which each day has its own files.
	unordered bool
}

var digestSeed = maphash.MakeSeed()

// add takes the next row.
func (d *digest) add(r row) {
	if !d.unordered {
		d.hash *= 31
	}
	d.rows, d.hash = d.rows+1, d.hash+maphash.Comparable(digestSeed, r)
}

// addSample takes a sample of PromQL's, in any order.
func (d *digest) addSample(meter string, t, value int64) {
	if d.ranked {
		meter = ""
	}
	d.rows, d.hash = d.rows+1, d.hash+maphash.Comparable(digestSeed, row{meter, t, figures{count: value}})
}

// unitOf returns how many of a field's smallest steps make 1.
func unitOf(field int) float64 { return math.Pow10(fleet.Decimals[field]) }

// asking is one question on its way through an interface.
type asking struct {
	*served
	binary string
	fleetQuestion
	spool *os.File
	got   *digest
}

// interfaces each fetch an answer. What they return brings it into the digest, and is not timed.
var interfaces = map[string]func(context.Context, asking) (parse func() error, _ error){
	"http": throughHTTP, "promql": throughPromQL, "command": throughCommand, "go": throughClient, "export": throughExport,
}

func throughHTTP(ctx context.Context, a asking) (func() error, error) {
	form := maps.Clone(a.parameters)
	form.Set("format", "csv")
	return a.parseCSV, a.post(ctx, "/v1/"+a.path, form)
}

func throughPromQL(ctx context.Context, a asking) (func() error, error) {
	form := url.Values{"query": {a.promQL}, "start": {rfc3339(a.from + a.step)}, "end": {rfc3339(a.to)}, "step": {fmt.Sprint(a.step / 1e9)}}
	return a.parseMatrix, a.post(ctx, "/api/v1/query_range", form)
}

func throughCommand(ctx context.Context, a asking) (func() error, error) {
	arguments := []string{"query", a.path, "--url", a.cluster.RouterURLs()[0], "--format", "csv"}
	for key, values := range a.parameters {
		for _, value := range values {
			if key != "limit" { // The command has none by default.
				arguments = append(arguments, "--"+key+"="+value)
			}
		}
	}
	var said bytes.Buffer
	command := exec.CommandContext(ctx, a.binary, arguments...)
	command.Stdout, command.Stderr = a.spool, &said
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, &said)
	}
	return a.parseCSV, nil
}

func throughClient(ctx context.Context, a asking) (func() error, error) {
	parameters := maps.Clone(a.parameters)
	for _, key := range []string{"from", "to", "since"} {
		if t, err := time.Parse(time.RFC3339Nano, parameters.Get(key)); err == nil {
			parameters.Set(key, strconv.FormatInt(t.UnixNano(), 10))
		}
	}
	rows, err := a.api.Ask(ctx, a.path, parameters)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for err == nil && rows.Next() {
		err = a.take(rows.Row())
	}
	return func() error { return nil }, errors.Join(err, rows.Err())
}

func (a asking) take(r *client.Row) error {
	if a.path == "meters" {
		a.got.add(row{meter: r.Meter})
		return nil
	}
	parsed, err := parseRow(r)
	if err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	a.got.add(row{r.Meter, parsed.from, parsed.got})
	return nil
}

func (a asking) post(ctx context.Context, path string, form url.Values) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.cluster.RouterURLs()[0]+path, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	_, err = io.Copy(a.spool, response.Body)
	return err
}

func (a asking) spooled() io.Reader { return io.NewSectionReader(a.spool, 0, math.MaxInt64) }

func (a asking) parseCSV() error {
	lines := csv.NewReader(a.spooled())
	_, err := lines.Read() // the header
	for err == nil {
		var cells []string
		if cells, err = lines.Read(); err == nil {
			err = a.take(rowOfCSV(cells))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// A table begins with these columns. Each field's value or mean follows, and then four figures for each field.
const meterColumn, timeColumn, endColumn, countColumn, firstField = 0, 1, 2, 3, 4

// rowOfCSV leaves zero whatever does not parse. The digest then differs if it should have been there.
func rowOfCSV(cells []string) *client.Row {
	r := &client.Row{Meter: cells[meterColumn]}
	if len(cells) == firstField+5*len(fieldNames) {
		r.Time, _ = time.Parse(time.RFC3339Nano, cells[timeColumn])
		setFigures(r, cells[endColumn] == "", func(column int) float64 {
			n, _ := strconv.ParseFloat(cells[column], 64)
			return n
		})
	}
	return r
}

// setFigures gives a row the numbers in a table's columns.
func setFigures(r *client.Row, raw bool, number func(column int) float64) {
	r.Count, r.Fields = int64(number(countColumn)), make([]client.Field, len(fieldNames))
	for i, name := range fieldNames {
		if at := firstField + len(fieldNames) + 4*i; !raw {
			r.Fields[i] = client.Field{Name: name, Count: int64(number(at)), Min: number(at + 1), Max: number(at + 2), Sum: number(at + 3)}
		} else {
			value := number(firstField + i)
			r.Fields[i] = client.Field{Name: name, Count: 1, Min: value, Max: value, Sum: value}
		}
	}
}

func (a asking) parseMatrix() error {
	var answer struct{ Data struct{ Result model.Matrix } }
	err := json.NewDecoder(a.spooled()).Decode(&answer)
	for _, series := range answer.Data.Result {
		for _, sample := range series.Values {
			a.got.addSample(string(series.Metric["meter"]), sample.Timestamp.UnixNano(), int64(math.Round(float64(sample.Value)*unitOf(load))))
		}
	}
	return err
}
