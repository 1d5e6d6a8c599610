package api

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Spelling a row costs several times as much as reading it. So a long answer hands batches of rows to the router's other cores, as far
// as those are not busy with other answers.

const (
	// batchCells makes a batch's text about sendBytes long.
	batchCells = 32 << 10
	// One task cannot feed more than maxPrintJobs.
	maxPrintJobs = 16
)

// printJob is the memory for spelling one batch.
type printJob struct {
	rows query.Batch
	text []byte
	err  error
	done chan struct{}
}

// newPrintJobs returns the jobs that all the answers of a router share, which bounds their memory at about 2 MiB a core.
func newPrintJobs(cores int) chan *printJob {
	jobs := make(chan *printJob, 3*(cores-1))
	for range cap(jobs) {
		jobs <- &printJob{done: make(chan struct{}, 1)}
	}
	return jobs
}

// printer spells an answer's rows and sends them, in order. Its methods fail as the sender does.
type printer struct {
	format rowFormat
	answer *query.Answer
	out    *sender
	idle   chan *printJob

	filling *printJob
	forked  rowFormat // for that
	running []*printJob
	// err is set once a job has met rows that cannot be read. No later row is sent.
	err error
	// pages is how many the answer had when the clock was last read.
	pages int64
}

func (p *printer) print(rows *query.Rows) error {
	for p.filling == nil && !p.takeJob() && len(p.running) > 0 {
		if err := p.sendOldest(); err != nil {
			return err
		}
	}
	if p.filling == nil {
		p.tellNews()
		p.out.bytes = p.format.appendRows(p.out.bytes, rows)
		return p.sendIfDue()
	}
	p.filling.rows.Add(rows)
	if p.filling.rows.TakeCoded(p.answer, batchCells); p.filling.rows.Cells() >= batchCells {
		p.start()
	}
	if len(p.running) > 0 && len(p.running[0].done) > 0 {
		return p.sendOldest()
	}
	return nil
}

// tellNews precedes any rows that the sender is given.
func (p *printer) tellNews() {
	if columns, has := p.format.(*columnsFormat); has {
		p.out.bytes = columns.appendNews(p.out.bytes)
	}
}

// takeJob reports whether there is a job to fill.
func (p *printer) takeJob() bool {
	if p.out.parts < 2 || len(p.idle) == 0 || len(p.running) == maxPrintJobs || !p.answer.Large() {
		return false
	}
	if p.forked = p.format.fork(); p.forked != nil {
		select {
		case p.filling = <-p.idle:
		default:
		}
	}
	return p.filling != nil
}

func (p *printer) start() {
	job, format := p.filling, p.forked
	p.filling, p.running = nil, append(p.running, job)
	go p.answer.Assist(func() {
		if job.err = query.Contain(sched.Real{}, func() error { return job.spell(format) }); job.err != nil {
			// The next answer to take the job must find none of these rows.
			job.rows, job.text = query.Batch{}, job.text[:0]
		}
		job.done <- struct{}{}
	})
}

func (j *printJob) spell(format rowFormat) error {
	j.text = j.text[:0]
	for rows := range j.rows.Drain() {
		j.text = format.appendRows(j.text, rows)
	}
	return j.rows.Err()
}

// collect waits for the oldest job, gives its text to the sender, and frees it.
func (p *printer) collect() {
	job := p.running[0]
	if len(job.done) > 0 {
		<-job.done
	} else {
		p.answer.Aside(func() { <-job.done })
	}
	switch p.tellNews(); {
	case p.err != nil:
	case len(p.out.bytes) == 0:
		p.out.bytes, job.text = job.text, p.out.bytes
	default:
		p.out.bytes = append(p.out.bytes, job.text...)
	}
	p.running, p.err = p.running[1:], cmp.Or(p.err, job.err)
	p.idle <- job
}

func (p *printer) sendOldest() error {
	p.collect()
	return p.sendIfDue()
}

func (p *printer) sendIfDue() (err error) {
	// Reading the clock costs a tenth of a short row, and only a wait for a page takes long.
	if len(p.out.bytes) < sendBytes && p.pages == p.answer.Pages() {
		return nil
	}
	if p.pages = p.answer.Pages(); p.out.due() {
		p.answer.Aside(func() { err = p.out.sendIfFull() })
	}
	return err
}

// flush gives the sender the text of all the rows so far.
func (p *printer) flush() (err error) {
	if p.filling != nil {
		p.start()
	}
	for len(p.running) > 0 && err == nil {
		err = p.sendOldest()
	}
	return err
}

// close frees the jobs of an answer that has failed.
func (p *printer) close() {
	if p.filling != nil {
		p.start()
	}
	for len(p.running) > 0 {
		p.out.bytes = p.out.bytes[:0]
		p.collect()
	}
}
