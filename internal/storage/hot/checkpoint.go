package hot

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// The urges that ask for a checkpoint.
const (
	Due      = window.Due
	Pressing = window.Pressing
)

// Urgency returns how urgently the engine needs a checkpoint.
func (e *Engine) Urgency() window.Urgency {
	if !e.enter() {
		return window.Content
	}
	defer e.leave()
	cut := e.NextCut()
	urgency := e.window.Urgency(e.shelf.Changed() || e.annexes.Changed(), cut)
	switch {
	case e.annexes.Crowded():
		return Pressing
	case urgency == window.Content && (e.annexes.Full() || e.window.AwaitsCut(cut)):
		return Due
	}
	return urgency
}

// Crowded reports whether the points since the last Freeze take so much memory that Apply should wait for the next.
func (e *Engine) Crowded() bool {
	if !e.enter() {
		return false
	}
	defer e.leave()
	return e.window.Crowded() || e.annexes.Crowded()
}

// Checkpoint is an engine's state at one place in the log, on its way to the disk.
type Checkpoint struct {
	engine  *Engine
	catalog *catalog.Catalog
	flush   *window.Flush
	annexes *annex.Frozen
	figures manifest
	state   []byte
}

// Freeze starts a checkpoint of everything applied so far. The previous one must have been committed.
func (e *Engine) Freeze() *Checkpoint {
	c := &Checkpoint{engine: e}
	if !e.enter() {
		return c
	}
	defer e.leave()
	c.figures.sealedState, c.catalog = e.shelf.Freeze(func() { c.flush, c.annexes = e.window.Freeze(), e.annexes.Freeze() })
	c.figures.annexState = c.annexes.State
	return c
}

// Write makes the frozen points durable, and returns the state for Open with the names of the files that it
// needs. It may be called again after an error.
func (c *Checkpoint) Write() (state []byte, files []string, err error) {
	e := c.engine
	if !e.enter() {
		return nil, nil, ErrClosed
	}
	defer e.leave()
	if c.state == nil {
		if err := e.shelf.WriteAdded(c.figures.sealedState); err != nil {
			return nil, nil, err
		}
		if err := c.annexes.Write(); err != nil {
			return nil, nil, err
		}
		c.figures.openState, err = c.flush.Write(e.leadersWindow)
		if err != nil {
			return nil, nil, err
		}
		c.figures.Catalog = c.catalog.Encode()
		c.state, err = c.figures.encode()
		if err != nil {
			return nil, nil, err
		}
	}
	return c.state, slices.Sorted(slices.Values(slices.Concat(c.figures.Files(), c.figures.Blocks, catalog.Names(c.figures.Annexes)))), nil
}

func (e *Engine) leadersWindow(patience time.Duration) (window.State, bool) {
	state := e.cfg.Group.Flushed(patience)
	theirs, err := decodeManifest(state, e.cfg.Dir)
	return theirs.openState, state != nil && err == nil
}

// Commit declares that the state from Write is durable, and removes the files that nothing needs any more.
func (c *Checkpoint) Commit() {
	e := c.engine
	if c.state == nil || !e.enter() {
		return
	}
	defer e.leave()
	c.flush.Commit()
	if e.cfg.Shared.scarce.Load() {
		e.shelf.Uncache()
	}
	e.shelf.Sweep(c.figures.sealedState)
	c.annexes.Commit()
}
