package query

// LimitPages makes the reader ask for pages of about this size, so that a small test has many, and fork whenever it can.
func (r *Reader) LimitPages(bytes int) { r.pageBytes, r.forkRows = bytes, 1 }

// LimitStretches makes a page of a sum scan so many stretches of about this size.
func (s *Server) LimitStretches(bytes int64, most int) { s.stretchBytes, s.maxStretches = bytes, most }

const WireVersion = wireVersion
