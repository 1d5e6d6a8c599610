package point

// AlignDown returns the start of the epoch-aligned step that holds t.
func AlignDown(t, step int64) int64 { return t - (t%step+step)%step }
