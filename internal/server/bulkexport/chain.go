package bulkexport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/parquetfile"
)

const (
	// A file is held in memory until it is put, and ends soon after fileBytes.
	fileBytes = 32 << 20
	// A full file takes about maxOverrun more readings in order to end between two cold buckets.
	maxOverrun = 1 << 16
	// nextKey names the link to the part's next file, in a file's metadata.
	nextKey = "Wattshed-Next"
)

// position is a place in the order of a part's rows. The zero position is both its beginning and its end.
type position struct {
	Meter string `json:"meter,omitempty"`
	Time  int64  `json:"time,omitempty"`
}

// link is what a file says of its part: where the next file begins, and whether rows of its own time had expired.
type link struct {
	position
	Expired bool `json:"expired,omitempty"`
	// Warnings are those of the answers that the file was made from.
	Warnings []string `json:"warnings,omitempty"`
}

// partState says how far a part is.
type partState struct {
	Files []File
	Rows  int64 // in those, and in the one that is being written
	// Expired is set if some of the part's time was past the retention.
	Expired, Whole bool
	Warnings       []string `json:",omitempty"`
	// Trouble is why the lake has not taken the last file yet.
	Trouble string
}

// chain writes the files of one part.
type chain struct {
	part
	folder    folder
	reader    *query.Reader
	job       *job[partState]
	fileBytes int64
}

// write follows the files that there are, and adds the rest.
func (c *chain) write(ctx context.Context) error {
	var at position
	for n, rows := 0, int64(0); n == 0 || at != (position{}); n++ {
		name := fmt.Sprintf("%s-%04d.parquet", c.Name, n)
		file, next, err := c.adopt(name)
		if errors.Is(err, bucket.ErrNotFound) {
			file, next, err = c.create(ctx, name, at)
		}
		if errors.Is(err, bucket.ErrExists) {
			// Another store was quicker, and its file may end elsewhere.
			file, next, err = c.adopt(name)
		}
		if err != nil {
			return finalIfLost(err)
		}
		at, rows = next.position, rows+file.Rows
		c.job.update(func(s *partState) {
			s.Warnings = withWarnings(s.Warnings, next.Warnings...)
			if s.Rows, s.Expired, s.Trouble = rows, s.Expired || next.Expired, ""; file.Path != "" {
				s.Files = append(s.Files, file)
			}
		})
	}
	c.job.update(func(s *partState) { s.Whole = true })
	return nil
}

// withWarnings returns a list with the warnings that it lacked.
func withWarnings(list []string, warnings ...string) []string {
	for _, warning := range warnings {
		if !slices.Contains(list, warning) {
			list = append(slices.Clip(list), warning)
		}
	}
	return list
}

func finalIfLost(err error) error {
	if lost, ok := errors.AsType[*query.LostError](err); ok {
		return rpc.Errorf(rpc.Conflict, "%v", lost)
	}
	return err
}

// owner returns what seals the file of a name.
func (c *chain) owner(name string) string {
	if c.Export == "" {
		return ""
	}
	return c.Export + name
}

// adopt describes a file that is in the bucket.
func (c *chain) adopt(name string) (file File, next link, err error) {
	file.Path = name
	if file.Bytes, err = c.folder.size(name); err != nil {
		return file, next, err
	}
	var text string
	file.Rows, text, err = parquetfile.ReadFooter(object{c.folder, name}, file.Bytes, c.owner(name), nextKey)
	if errors.Is(err, parquetfile.ErrUnsound) || err == nil && json.Unmarshal([]byte(text), &next) != nil {
		err = rpc.Errorf(rpc.Conflict, "%s is damaged, or another export wrote it; %s", name, afresh)
	}
	return file, next, err
}

// create writes the file that begins at a position. A part with no rows has none.
func (c *chain) create(ctx context.Context, name string, at position) (File, link, error) {
	steps, _, err := c.Request.grouping(c.reader.View().Settings.ColdBucket)
	d := draft{chain: c, steps: steps, at: at}
	for _, sel := range query.Remainder(c.selector(), at.Meter, at.Time) {
		if err == nil && d.next == (position{}) {
			err = d.fill(ctx, sel)
		}
	}
	if err != nil || d.rows == 0 && at == (position{}) {
		return File{}, link{Expired: d.expired, Warnings: d.warnings}, err
	}
	if d.writer.Rounded {
		d.warnings = withWarnings(d.warnings, "some times were rounded down to the microsecond, so two readings of a meter may have the same one")
	}
	next := link{d.next, d.expired, d.warnings}
	d.writer.SetMetadata(nextKey, string(encode(next)))
	d.writer.Seal(c.owner(name))
	if err := errors.Join(d.writer.Close(), ctx.Err()); err != nil {
		return File{}, link{}, err
	}
	return File{name, d.rows, int64(d.text.Len())}, next, c.folder.putWhile(ctx, name, d.text.Bytes(), func(err error) {
		c.job.update(func(s *partState) { s.Trouble = err.Error() })
	})
}

// draft is a file that is being written.
type draft struct {
	*chain
	steps    plan.Group
	at       position // where it begins
	writer   *parquetfile.Writer
	text     bytes.Buffer
	rows     int64
	overrun  int // the rows since it was full
	expired  bool
	warnings []string
	// meter and last are those of the last row, and next is set once the file is full.
	meter []byte
	last  int64
	next  position
}

// fill adds the selected rows, until the file is full.
func (d *draft) fill(ctx context.Context, sel point.Selector) error {
	answer, err := d.Request.open(ctx, d.reader, sel, d.Fields)
	if err != nil {
		return err
	}
	defer answer.Close()
	defer func() { d.warnings = withWarnings(d.warnings, answer.Warnings()...) }()
	if d.writer == nil {
		d.writer = parquetfile.NewWriter(&d.text, parquetfile.Columns{Fields: answer.Fields, Microseconds: d.Request.Microseconds})
	}
	d.expired = d.expired || answer.RetainedFrom != 0
	for d.next == (position{}) {
		rows, err := answer.Next()
		if rows == nil {
			return err
		}
		if rows, err = d.unwritten(d.own(rows, answer), answer.End); err != nil {
			return err
		} else if len(rows.Times) == 0 {
			continue
		}
		n := d.room(rows)
		if err := d.writer.Add(rows, n, answer.EndOf); err != nil {
			return err
		}
		d.meter, d.last, d.rows = append(d.meter[:0], rows.Meter...), rows.Times[max(0, n-1)], d.rows+int64(n)
		d.job.update(func(s *partState) { s.Rows += int64(n) })
	}
	return answer.Losses()
}

// own leaves out the rows of the parts before and after this one. Two parts meet at a step's end, and a read widens an old bound to a
// whole cold bucket.
func (p *part) own(rows *query.Rows, answer *query.Answer) *query.Rows {
	if !answer.Widened {
		return rows
	}
	if n, _ := slices.BinarySearch(rows.Times, p.To); p.To < p.Request.To.UnixNano() {
		rows = rows.First(n)
	}
	if p.From <= p.Request.From.UnixNano() {
		return rows
	}
	return rows.Without(sort.Search(len(rows.Times), func(i int) bool {
		return rows.Times[i] >= p.From || !rows.Raw() && answer.End(rows.Times[i]) > p.From
	}))
}

// unwritten leaves out the rows that the last file has. If that ended within a cold bucket, a read may still begin at the bucket's start.
func (d *draft) unwritten(rows *query.Rows, end func(start int64) int64) (*query.Rows, error) {
	if len(rows.Times) == 0 || d.at.Time == 0 || string(rows.Meter) != d.at.Meter || rows.Times[0] >= d.at.Time {
		return rows, nil
	}
	n, _ := slices.BinarySearch(rows.Times, d.at.Time)
	if !rows.Raw() && end(rows.Times[n-1]) > d.at.Time {
		return nil, rpc.Errorf(rpc.Conflict, "a bucket of meter %q went cold while its readings were being exported; %s", d.at.Meter, afresh)
	}
	return rows.Without(n), nil
}

// room returns how many of the rows go into the file. If that is not all, it sets where the next file begins. That is between two steps,
// unless one has too many readings.
func (d *draft) room(rows *query.Rows) int {
	if d.rows == 0 || d.writer.Size() < d.fileBytes {
		return len(rows.Times)
	}
	if !bytes.Equal(rows.Meter, d.meter) {
		d.next = position{Meter: string(rows.Meter)}
		return 0
	}
	_, stop := query.StepAt(d.steps, d.last)
	// An export with no ID may be resumed by a store that cannot begin within a bucket.
	if rows.Raw() && d.Export != "" && d.overrun >= maxOverrun {
		stop = min(stop, rows.Times[0])
	}
	n, _ := slices.BinarySearch(rows.Times, stop)
	if d.overrun += n; n < len(rows.Times) {
		d.next = position{string(rows.Meter), stop}
	}
	return n
}
