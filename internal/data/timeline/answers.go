package timeline

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Answer is what must be remembered of an operator's request, so that a repeat gets the same result and makes no second scheme.
type Answer struct {
	// Request is the digest of the changes that were asked for, as in Scheme.
	Request   uint64
	Version   Version
	Effective int64
}

// Answers is a packed list of Answer values, each preceded by a hash of its request's id. Every
// node keeps it for good, so it must be small. If two ids have the same hash, the later request is
// refused as a reuse, since its changes differ.
type Answers []byte

const answerBytes = 4 * 8

// With returns the list extended by the schemes that operators asked for. It leaves a unchanged.
func (a Answers) With(schemes []Scheme) Answers {
	a = slices.Clip(a)
	for _, s := range schemes {
		if s.RequestID == "" {
			continue
		}
		for _, word := range [...]uint64{xxhash.Sum64String(s.RequestID), s.Request, uint64(s.Version), uint64(s.Effective)} {
			a = binary.LittleEndian.AppendUint64(a, word)
		}
	}
	return a
}

// Find returns the first answer to a request id.
func (a Answers) Find(id string) (Answer, bool) {
	hash, word := xxhash.Sum64String(id), binary.LittleEndian.Uint64
	for ; len(a) >= answerBytes; a = a[answerBytes:] {
		if word(a) == hash {
			return Answer{Request: word(a[8:]), Version: Version(word(a[16:])), Effective: int64(word(a[24:]))}, true
		}
	}
	return Answer{}, false
}

// Answer returns the answer to a request id, if a scheme was made for it. Among the folded schemes
// it searches only the last Past.Answered.
func (t *Timeline) Answer(id string) (Answer, bool) {
	if answer, found := Answers(nil).With(t.schemes).Find(id); found {
		return answer, true
	}
	return t.past.Answers.Find(id)
}
