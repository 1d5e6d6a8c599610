package csvimport

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/lines"
)

var errUnended = errors.New("the input ends within this line, so it may have been cut; end it with a line break, or name the file instead of piping it")

// line is one line of the text, or the error in its place.
type line struct {
	number  int
	text    string
	unended bool
	err     error
}

// source yields lines, and can look ahead.
type source struct {
	lines   *lines.Reader
	stream  bool
	checked bool
	ahead   []line
	// awaited gets the next line, if await has given up on it.
	awaited chan line
}

func (s *source) read() line {
	text, err := s.lines.Next()
	next := line{s.lines.Number, string(text), s.lines.Unended, err}
	if err == nil && s.stream && !s.checked && s.lines.Unended && strings.TrimSpace(next.text) != "" {
		next.err = errUnended
	}
	return next
}

func (s *source) peek(i int) line {
	for len(s.ahead) <= i {
		if s.awaited != nil {
			s.ahead, s.awaited = append(s.ahead, <-s.awaited), nil
		} else {
			s.ahead = append(s.ahead, s.read())
		}
	}
	return s.ahead[i]
}

// await reports whether a stream's next line came within the patience, and takes from that the time that it waited.
func (s *source) await(patience *time.Duration) bool {
	if !s.stream || len(s.ahead) > 0 || s.awaited == nil && s.lines.Ready() {
		return true
	}
	if s.awaited == nil {
		awaited := make(chan line, 1)
		s.awaited = awaited
		go func() { awaited <- s.read() }()
	}
	defer func(start time.Time) { *patience -= time.Since(start) }(time.Now())
	select {
	case next := <-s.awaited:
		s.ahead, s.awaited = append(s.ahead, next), nil
		return true
	case <-time.After(*patience):
		return false
	}
}

func (s *source) skip(n int) { s.ahead = slices.Delete(s.ahead, 0, n) }
