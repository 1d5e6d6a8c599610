package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

var errIncomplete = errors.New("the answer is not complete")

// anyRange draws a range that may reach into the future, across the tiers or past the cold retention.
func (c *Clients) anyRange(random *rand.Rand) record.Question {
	s := c.Settings
	reach := Pick(random, []time.Duration{time.Second, s.LateWindow, 2 * s.HotRetention, s.ColdRetention * 5 / 4})
	from := time.Now().UnixNano() - random.Int64N(int64(reach))
	return record.Question{Kind: record.Readings, From: from, To: from + 1 + random.Int64N(int64(2*reach))}
}

// readSomething asks for the readings or an aggregate of one feeder, one meter or the whole run.
func (c *Clients) readSomething(random *rand.Rand) {
	q, feeder := c.anyRange(random), random.IntN(c.Feeders)
	q.Prefix = Pick(random, []string{c.feederPrefix(feeder), c.meterID(feeder, random.IntN(metersPerFeeder))})
	if random.IntN(3) == 0 {
		q.Kind, q.ByMeter, q.Step = record.Aggregate, random.IntN(2) == 0, time.Duration(random.IntN(3))*c.Settings.ColdBucket
	}
	// Only a question with few rows for each meter goes to all of them, to keep the record small.
	if (q.To-q.From <= int64(2*time.Second) || q.Kind == record.Aggregate && !q.ByMeter) && random.IntN(2) == 0 {
		q.Prefix = c.record.Prefix
	}
	// A failed read is in the record, and is no fault while faults are under way.
	_ = c.read(c.anyRouter(random), q)
}

func path(q record.Question) string {
	if q.Partition != 0 {
		return fmt.Sprintf("/v1/replicas/%d/readings?precision=ns", q.Partition)
	}
	path := fmt.Sprintf("/v1/%s?precision=ns&prefix=%s&from=%d&to=%d", q.Kind, q.Prefix, q.From, q.To)
	if q.Step != 0 {
		path += "&step=" + q.Step.String()
	}
	if q.ByMeter {
		path += "&by=meter"
	}
	switch q.Kind {
	case record.Band:
		path += fmt.Sprintf("&field=voltage&max=%v", record.BandMax)
	case record.Top:
		path += fmt.Sprintf("&field=voltage&rank=max&n=%d", record.TopRows)
	case record.Silent:
		path += fmt.Sprintf("&since=%d", q.Since)
	}
	return path
}

func (c *Clients) read(base string, q record.Question) (err error) {
	read := record.Read{Asked: q}
	read.Call, err = c.call(base, path(q), "", &read.Answer)
	c.Note(func(r *record.Record) { r.Reads = append(r.Reads, read) })
	if err == nil && !read.Complete {
		return errIncomplete
	}
	return err
}

// ReadAll reads, and records, every point of the run.
func (c *Clients) ReadAll(router string) error {
	from, to := c.began.Add(-time.Hour).UnixNano(), time.Now().Add(2*time.Hour).UnixNano()
	return c.read(router, record.Question{Kind: record.Readings, Prefix: c.record.Prefix, From: from, To: to})
}

// ReadRestored reads every point from a cluster that was restored from a backup. The answer owes all that was acknowledged when the backup began.
// The loss that it declares is that of the time since, and excuses nothing.
func (c *Clients) ReadRestored(router string, began time.Time) (err error) {
	read := record.Read{Asked: record.Question{Kind: record.Readings, Prefix: c.record.Prefix, From: c.began.Add(-time.Hour).UnixNano(), To: time.Now().Add(time.Minute).UnixNano()}}
	if read.Call, err = c.call(router, path(read.Asked), "", &read.Answer); err != nil {
		return err
	} else if !read.Complete && len(read.Lost) == 0 {
		return errIncomplete
	}
	read.URL, read.Start, read.Complete, read.Lost, read.Doubts = record.Restored, began.UnixNano(), true, nil, nil
	c.Note(func(r *record.Record) { r.Reads = append(r.Reads, read) })
	return nil
}

// auditSomething reads the replicas of a partition that may still hold hot points.
func (c *Clients) auditSomething(random *rand.Rand) {
	router := c.anyRouter(random)
	if partitions, err := c.Partitions(router, 2*c.Settings.HotRetention); err == nil {
		_ = c.Audit(router, Pick(random, partitions))
	}
}

func (c *Clients) auditAll() error {
	partitions, err := c.Partitions(c.Routers[0], c.Settings.ColdRetention)
	if err != nil {
		return err
	}
	return c.Audit(c.Routers[0], partitions...)
}

// Audit reads, and records, what each replica of the partitions holds.
func (c *Clients) Audit(router string, partitions ...record.Partition) error {
	if c.Fleet > 0 || c.Flood > 0 {
		return nil
	}
	status, err := c.Status(router)
	if err != nil {
		return err
	}
	urls := map[string]string{}
	for _, node := range status.Nodes {
		urls[node.Name] = "http://" + node.HTTP
	}
	for _, partition := range partitions {
		for _, replica := range partition.Replicas {
			err = errors.Join(err, c.read(urls[replica], record.Question{Kind: record.Readings, Prefix: c.record.Prefix, Partition: partition.ID}))
		}
	}
	return err
}
