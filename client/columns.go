package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"slices"
)

// Run is some consecutive rows of one meter, or of one group of an aggregate, as columns.
type Run struct {
	// Meter is empty in an aggregate over several meters.
	Meter string
	// Labels has the value of each of the answer's Labels, which is empty for none.
	Labels []string
	// Times are in Unix nanoseconds. That of a silent meter with no reading at all is -1.
	Times []int64
	// Values has a column for each of the answer's Fields, unless the rows are summaries. A point that lacks a field has NaN.
	Values [][]float64
	// Summaries have an end and a count of points each, and the figures of each field. Rows of energy have Ends and Values.
	Ends, Counts []int64
	Summaries    []Summaries
}

// IsSummary reports whether the rows are summaries rather than raw points.
func (r *Run) IsSummary() bool { return len(r.Counts) > 0 }

// Summaries are those of one field. Where a count is 0, the other figures are NaN. A sum too large for a float64 is infinite.
type Summaries struct {
	Counts        []int64
	Min, Max, Sum []float64
}

// Runs streams an answer as columns, which costs far less than Rows for a long one. Call Next until it returns false, then check Err.
type Runs struct {
	// Fields and Labels name the columns of each Run.
	Fields, Labels []string
	// Basis has the versions of the labels and exchanges that the rows depend on, and a field's kind. Answers that differ in none of
	// these, but for the one named version, fit together.
	Basis map[string]string

	body   io.ReadCloser // nil once the answer has ended
	in     *bufio.Reader
	part   columnReader
	run    Run
	extent Extent
	loss   *LossError
	err    error
}

const (
	columnsMagic = "WSCOLS1\n"
	// maxPartBytes is far above the size of a run.
	maxPartBytes = 16 << 20
)

var errBadRun = errors.New("a run is malformed")

// ReadingRuns is Readings as columns.
func (c *Client) ReadingRuns(ctx context.Context, q Query) (*Runs, error) {
	return c.AskRuns(ctx, "readings", q.unreduced())
}

// LatestRuns is Latest as columns.
func (c *Client) LatestRuns(ctx context.Context, q Query) (*Runs, error) {
	return c.AskRuns(ctx, "latest", q.unreduced())
}

// EnergyRuns is Energy as columns. The answer's Fields are meters, value, import, export and estimated, which is 0 or 1. Those of a
// total go on with breaks and estimated_part.
func (c *Client) EnergyRuns(ctx context.Context, q Query) (*Runs, error) {
	return c.AskRuns(ctx, "energy", q.Values())
}

// AggregateRuns is Aggregate as columns.
func (c *Client) AggregateRuns(ctx context.Context, q Query) (*Runs, error) {
	return c.AskRuns(ctx, "aggregate", q.Values())
}

// AskRuns is Ask as columns, for the questions whose rows are points, summaries or energy.
func (c *Client) AskRuns(ctx context.Context, question string, parameters url.Values) (*Runs, error) {
	body, err := c.ask(ctx, question, withValue(parameters, "format", "columns"), "precision", string(Nanoseconds))
	if err != nil {
		return nil, err
	}
	r := &Runs{body: body, in: bufio.NewReaderSize(body, windowBytes)}
	line, err := r.in.ReadSlice('\n')
	if err == nil && string(line) != columnsMagic {
		err = errors.New("it is not in columns")
	}
	if err == nil {
		line, err = r.in.ReadSlice('\n')
	}
	if err == nil {
		err = json.Unmarshal(line, &struct{ Fields, Labels, Basis any }{&r.Fields, &r.Labels, &r.Basis})
	}
	if err != nil {
		err = fmt.Errorf("%w: it has no rows: %w", ErrIncomplete, err)
	} else {
		err = r.readNews()
	}
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	r.run.Labels = make([]string, len(r.Labels))
	return r, nil
}

// Next moves to the next run. It closes the answer when there is none.
func (r *Runs) Next() bool {
	if r.body == nil {
		return false
	}
	if err := r.readNews(); err != nil {
		r.finish(err)
		return false
	}
	kind, err := r.in.ReadByte()
	if err == nil && kind == 'E' {
		r.finish(r.learn(readEnding(r.in, Nanoseconds)))
		return false
	}
	if err == nil {
		err = r.readRun(kind)
	}
	if err != nil {
		r.finish(fmt.Errorf("%w: it breaks off in a run: %w", ErrIncomplete, err))
	}
	return err == nil
}

// readNews reads any parts that come next and say what is known of the answer so far.
func (r *Runs) readNews() error {
	for {
		kind, err := r.in.Peek(1)
		if err == nil && kind[0] != 'W' {
			return nil
		}
		if err == nil {
			_, _ = r.in.Discard(1) // The byte is in the buffer.
			err = r.part.fill(r.in)
		}
		if err != nil {
			return fmt.Errorf("%w: it breaks off: %w", ErrIncomplete, err)
		}
		if err := r.learn(readState(bytes.NewReader(r.part.all), Nanoseconds, false)); err != nil && !errors.As(err, new(*LossError)) {
			return err
		}
	}
}

// learn keeps what the answer has said of itself, and passes the error on.
func (r *Runs) learn(extent Extent, err error) error {
	if loss, lost := errors.AsType[*LossError](err); lost {
		r.extent, r.loss = loss.Extent, loss
	} else if err == nil {
		r.extent = extent
	}
	return err
}

type basisKey struct{}

// Onward returns a context whose reads use the same labels and exchanges as this answer, where the cluster still can. Their Basis shows that.
func (r *Runs) Onward(ctx context.Context) context.Context {
	if version := r.Basis["version"]; version != "" {
		return context.WithValue(ctx, basisKey{}, version)
	}
	return ctx
}

// Run returns the current run. Next overwrites it and its columns.
func (r *Runs) Run() *Run { return &r.run }

// Err is nil after the last run only if the answer was complete.
func (r *Runs) Err() error { return r.err }

// Extent has the answer's range from the start, and the warnings and doubts of all the runs so far. The rest is known once Next has
// returned false.
func (r *Runs) Extent() Extent { return r.extent }

// Loss is not nil if the answer touches a known loss. Err says so too, but only after the last run.
func (r *Runs) Loss() *LossError { return r.loss }

// Close abandons the answer. It does nothing after the last run.
func (r *Runs) Close() {
	if r.body != nil {
		r.finish(fmt.Errorf("%w: it was closed early", ErrIncomplete))
	}
}

func (r *Runs) finish(err error) {
	_ = r.body.Close()
	r.body, r.err = nil, err
}

func (r *Runs) readRun(kind byte) error {
	p, run := &r.part, &r.run
	if err := p.fill(r.in); err != nil {
		return err
	}
	head := p.take(4 + 8)
	if head == nil || kind != 'P' && kind != 'S' && kind != 'F' {
		return errBadRun
	}
	own := binary.LittleEndian.Uint64(head[4:])
	if p.rows = int(binary.LittleEndian.Uint32(head)); p.rows == 0 || p.rows > len(p.rest)/8 {
		return errBadRun
	}
	p.text(&run.Meter)
	for i := range run.Labels {
		p.text(&run.Labels[i])
	}
	run.Times = p.integers(run.Times, true)
	run.Values, run.Summaries, run.Ends, run.Counts = run.Values[:0], run.Summaries[:0], run.Ends[:0], run.Counts[:0]
	if kind != 'P' {
		run.Ends = p.integers(run.Ends, true)
	}
	if kind == 'S' {
		run.Counts, run.Summaries = p.integers(run.Counts, true), resized(run.Summaries, len(r.Fields))
	} else {
		run.Values = resized(run.Values, len(r.Fields))
	}
	for f := range run.Values {
		run.Values[f] = p.floats(run.Values[f], own>>f&1 != 0)
	}
	for f := range run.Summaries {
		s, sent := &run.Summaries[f], own>>f&1 != 0
		s.Counts, s.Min, s.Max, s.Sum = p.integers(s.Counts, sent), p.floats(s.Min, sent), p.floats(s.Max, sent), p.floats(s.Sum, sent)
	}
	if p.short || len(p.rest) > 0 {
		return errBadRun
	}
	return nil
}

// resized keeps the items beyond a list's length, and so their memory.
func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// columnReader reads the bytes of one run, which has so many rows. short is set once it has been asked for more than it has.
type columnReader struct {
	all, rest []byte
	rows      int
	short     bool
}

func (p *columnReader) fill(in io.Reader) error {
	p.all = resized(p.all, 4)
	if _, err := io.ReadFull(in, p.all); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(p.all)
	if size > maxPartBytes {
		return errBadRun
	}
	p.all = resized(p.all, int(size))
	p.rest = p.all
	_, err := io.ReadFull(in, p.all)
	return err
}

func (p *columnReader) take(n int) (taken []byte) {
	if p.short = p.short || n > len(p.rest); p.short {
		return nil
	}
	taken, p.rest = p.rest[:n], p.rest[n:]
	return taken
}

// text allocates only if the text differs from the last.
func (p *columnReader) text(last *string) {
	if size := p.take(1); size != nil {
		if text := p.take(int(size[0])); string(text) != *last {
			*last = string(text)
		}
	}
}

// integers and floats return the next column, or an empty one if it was not sent.
func (p *columnReader) integers(column []int64, sent bool) []int64 {
	if column = resized(column, p.rows); !sent {
		clear(column)
		return column
	}
	words := p.take(8 * p.rows)
	for i := range len(words) / 8 {
		column[i] = int64(binary.LittleEndian.Uint64(words[8*i:]))
	}
	return column
}

func (p *columnReader) floats(column []float64, sent bool) []float64 {
	if column = resized(column, p.rows); !sent {
		for i := range column {
			column[i] = math.NaN()
		}
		return column
	}
	words := p.take(8 * p.rows)
	for i := range len(words) / 8 {
		column[i] = math.Float64frombits(binary.LittleEndian.Uint64(words[8*i:]))
	}
	return column
}
