package bucket

import (
	"errors"
	"io"
	"strings"
)

// Overlay is a bucket that begins with all the objects of Base, and changes only Own. A drill runs on one, since nothing else can tell its
// objects from those of the cluster that it copies.
type Overlay struct{ Base, Own Bucket }

// Own has the objects that were put under one prefix, and under the other an empty one for each of Base that was deleted.
const putPrefix, deletedPrefix = "put/", "deleted/"

// Put implements Bucket.
func (o Overlay) Put(name string, data io.Reader, size int64) error {
	return o.Own.Put(putPrefix+name, data, size)
}

// PutNew implements Bucket.
func (o Overlay) PutNew(name string, data []byte) error {
	switch inherited, err := o.inherits(name); {
	case err != nil:
		return err
	case inherited:
		return ErrExists
	}
	return o.Own.PutNew(putPrefix+name, data)
}

// ReadAt implements Bucket.
func (o Overlay) ReadAt(name string, p []byte, off int64) error {
	absent := o.Own.ReadAt(putPrefix+name, p, off)
	if !errors.Is(absent, ErrNotFound) {
		return absent
	}
	switch deleted, err := has(o.Own, deletedPrefix+name); {
	case err != nil:
		return err
	case deleted:
		return absent
	}
	return o.Base.ReadAt(name, p, off)
}

// Delete implements Bucket. It hides the object of Base first, so that one never shows in place of a later one.
func (o Overlay) Delete(name string) error {
	inherited, err := o.inherits(name)
	if inherited {
		err = o.Own.Put(deletedPrefix+name, strings.NewReader(""), 0)
	}
	if err != nil {
		return err
	}
	return o.Own.Delete(putPrefix + name)
}

// List implements Bucket. It holds the names of Own in memory.
func (o Overlay) List(prefix string, visit func(name string, size int64) error) error {
	type object struct {
		name string
		size int64
	}
	var own []object
	hidden := map[string]bool{}
	err := o.Own.List(putPrefix+prefix, func(name string, size int64) error {
		name = strings.TrimPrefix(name, putPrefix)
		own, hidden[name] = append(own, object{name, size}), true
		return nil
	})
	if err == nil {
		err = o.Own.List(deletedPrefix+prefix, func(name string, _ int64) error {
			hidden[strings.TrimPrefix(name, deletedPrefix)] = true
			return nil
		})
	}
	if err == nil {
		err = o.Base.List(prefix, func(name string, size int64) error {
			for ; len(own) > 0 && own[0].name <= name; own = own[1:] {
				if err := visit(own[0].name, own[0].size); err != nil {
					return err
				}
			}
			if hidden[name] || strings.HasPrefix(name, DrillPrefix) {
				return nil
			}
			return visit(name, size)
		})
	}
	for ; err == nil && len(own) > 0; own = own[1:] {
		err = visit(own[0].name, own[0].size)
	}
	return err
}

// DrillPrefix is where, within a Base, drills have their Own. Their listings leave it out.
const DrillPrefix = "drills/"

// Drills returns the names of the drills that have objects in a Base.
func Drills(base Bucket) (names []string, _ error) {
	for after := ""; ; {
		err := ListAfter(base, DrillPrefix, after, func(name string, _ int64) error {
			drill, _, within := strings.Cut(strings.TrimPrefix(name, DrillPrefix), "/")
			if !within || drill == "" {
				return nil
			}
			names, after = append(names, drill), DrillPrefix+drill+"0" // That is the byte after the slash.
			return errSeenEnough
		})
		if !errors.Is(err, errSeenEnough) {
			return names, err
		}
	}
}

// PutByDrill returns the name in a Base of an object that a drill has put.
func PutByDrill(drill, name string) string { return DrillPrefix + drill + "/" + putPrefix + name }

// NameInDrill undoes PutByDrill.
func NameInDrill(name string) (_ string, ok bool) {
	rest, ok := strings.CutPrefix(name, DrillPrefix)
	_, rest, _ = strings.Cut(rest, "/")
	rest, put := strings.CutPrefix(rest, putPrefix)
	return rest, ok && put
}

// inherits reports whether Base has an object that has not been deleted.
func (o Overlay) inherits(name string) (bool, error) {
	if found, err := has(o.Base, name); !found {
		return false, err
	}
	deleted, err := has(o.Own, deletedPrefix+name)
	return !deleted && err == nil, err
}

var errSeenEnough = errors.New("the listing need not go on")

func has(b Bucket, name string) (found bool, _ error) {
	err := b.List(name, func(first string, _ int64) error {
		found = first == name
		return errSeenEnough
	})
	if errors.Is(err, errSeenEnough) {
		return found, nil
	}
	return false, err
}
