package point

// AlignDown returns the start of the epoch-aligned step that holds t.
func AlignDown(t, step int64) int64 {
	past := t % step
	if past < 0 {
		past += step
	}
	return t - past
}
