package block

import "iter"

// The kernel's own read-ahead is off for blocks, since it takes look-ups for scans. Without any, a long scan of a file that is not
// cached would leave the processor and the disk idle in turn.

const (
	// A stream fetches in steps, as far ahead as it has come, up to maxStreamLead.
	streamStep, maxStreamLead = 128 << 10, 1 << 20
	// Index pages and guides lie between those of chunks, so a round may pass streamGap bytes and still belong to a stream.
	streamGap = 64 << 10
)

// stream notices when a scan reads a file from end to end and misses the page cache. The zero stream is ready for use.
type stream struct {
	start, end int64 // of the rounds that have followed each other
	fetched    int64 // the end of what has been fetched ahead, or 0 until a read has missed
}

// follow takes a round that begins with its first page and reads so many bytes, up to an end. It yields the offsets of the steps
// that should be fetched now.
func (s *stream) follow(round span, end int64, missed bool) iter.Seq[int64] {
	if end-s.end-round.size > streamGap {
		*s = stream{start: end - round.size}
		if end-round.end() > streamGap {
			s.start = end
		}
	}
	if s.end = end; missed || s.fetched > 0 {
		s.fetched = max(s.fetched, end)
	}
	return func(yield func(int64) bool) {
		for s.fetched > 0 && s.fetched+streamStep <= end+min(end-s.start, maxStreamLead) && yield(s.fetched) {
			s.fetched += streamStep
		}
	}
}
