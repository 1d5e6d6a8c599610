package trail

import "slices"

// A Cursor yields changes in order, and nil at the end or with an error. The caller may keep them, and must not alter them.
type Cursor func() (*Change, error)

// Of yields some changes, which must be in order.
func Of(changes ...*Change) Cursor {
	return func() (next *Change, _ error) {
		if len(changes) > 0 {
			next, changes = changes[0], changes[1:]
		}
		return next, nil
	}
}

// Failing yields only an error.
func Failing(err error) Cursor { return func() (*Change, error) { return nil, err } }

// Each passes on all the changes, until visit fails.
func (c Cursor) Each(visit func(*Change) error) error {
	for {
		change, err := c()
		if change == nil {
			return err
		}
		if err := visit(change); err != nil {
			return err
		}
	}
}

// Where yields the changes that pass a test.
func (c Cursor) Where(keep func(*Change) bool) Cursor {
	return func() (*Change, error) {
		for {
			if change, err := c(); change == nil || keep(change) {
				return change, err
			}
		}
	}
}

// Begun reads the first change at once, so that several cursors can wait for their first pages side by side.
func (c Cursor) Begun() Cursor {
	first, err := c()
	if first == nil {
		return Failing(err)
	}
	return func() (next *Change, _ error) {
		if next, first = first, nil; next != nil {
			return next, nil
		}
		return c()
	}
}

// Merge yields the changes of some cursors, and joins those that compare as equal. The earlier cursor must have the earlier change.
func Merge(cursors ...Cursor) Cursor {
	switch len(cursors) {
	case 0:
		return Of()
	case 1:
		return cursors[0]
	}
	half := len(cursors) / 2
	sides := [2]Cursor{Merge(cursors[:half]...), Merge(cursors[half:]...)}
	var heads [2]*Change
	return func() (next *Change, err error) {
		for i, side := range sides {
			if heads[i] != nil || side == nil {
				continue
			}
			if heads[i], err = side(); err != nil {
				return nil, err
			} else if heads[i] == nil {
				sides[i] = nil
			}
		}
		switch a, b := heads[0], heads[1]; {
		case b == nil || a != nil && Compare(a, b) < 0:
			next, heads[0] = a, nil
		case a == nil || Compare(a, b) > 0:
			next, heads[1] = b, nil
		default:
			next, heads = a.followedBy(b), [2]*Change{}
		}
		return next, nil
	}
}

// Sort puts changes in order, and keeps that of equal ones.
func Sort(changes []*Change) { slices.SortStableFunc(changes, Compare) }

// Batcher passes changes on in lists that fit a message.
type Batcher struct {
	Send    func([]*Change) error
	waiting []*Change
	fields  int
}

// Add takes a change, and may send a list.
func (b *Batcher) Add(c *Change) error {
	const batchFields = 8 << 10
	b.waiting = append(b.waiting, c)
	if b.fields += len(c.Fields); b.fields < batchFields {
		return nil
	}
	return b.Flush()
}

// Flush sends the changes that wait.
func (b *Batcher) Flush() error {
	some := b.waiting
	if b.waiting, b.fields = nil, 0; len(some) == 0 {
		return nil
	}
	return b.Send(some)
}
