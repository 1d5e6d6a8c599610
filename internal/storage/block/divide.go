package block

import "github.com/veltra-grid/wattshed/internal/data/bulk"

// Divide finds the steps of the times that lie in [from, to), in any order. It gives add a step and some rows, of which it
// must take those that the sieve's Low and Length pass. Each such time is passed once.
func (s *Sums) Divide(times []int64, from, to int64, add func(step *Step, first, end int, sieve bulk.Sieve)) {
	if len(times) == 0 {
		return
	}
	sieveOf := func(step *Step) bulk.Sieve {
		low := max(step.Start, from)
		return bulk.Sieve{Low: low, Length: uint64(min(step.End, to) - low)}
	}
	earliest, latest := bulk.Extremes(times)
	t, last := max(earliest, from), min(latest, to-1)
	if t > last {
		return
	}
	only := s.At(t)
	if only.End > last {
		add(only, 0, len(times), sieveOf(only))
		return
	}
	for first, end := 0, 1; first < len(times); first, end = end, end+1 {
		if from <= times[first] && times[first] < to {
			step := s.At(times[first])
			sieve := sieveOf(step)
			for end < len(times) && uint64(times[end]-sieve.Low) < sieve.Length {
				end++
			}
			add(step, first, end, sieve)
		}
	}
}
