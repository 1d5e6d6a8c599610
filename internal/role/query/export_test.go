package query

// LimitPages makes the reader ask for pages of about this size, so that a small test has many, and fork whenever it can.
func (r *Reader) LimitPages(bytes int) { r.pageBytes, r.forkRows = bytes, 1 }

const WireVersion = wireVersion
