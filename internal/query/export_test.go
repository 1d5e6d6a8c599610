package query

// LimitPages makes the reader ask for pages of about this size, so that a small test has many.
func (r *Reader) LimitPages(bytes int) { r.pageBytes = bytes }
