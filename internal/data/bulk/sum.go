package bulk

import "math"

// Sum describes some signed numbers. Their Total wraps around.
type Sum struct{ Count, Least, Greatest, Total int64 }

// Sieve chooses among numbers that each have a key.
type Sieve struct {
	// A row is taken if its key exceeds Low by less than Length.
	Low    int64
	Length uint64
	// A number is its low Bits, with their sign. It counts only if its other bits are those of Like.
	Bits uint64
	Like uint64
}

// SumWhere returns how many rows the sieve takes, and the Sum of their numbers that count.
func SumWhere[K, T ~int64 | ~uint64](keys []K, numbers []T, sieve *Sieve) (rows int, sum Sum) {
	numbers, sum = numbers[:len(keys)], Sum{Least: math.MaxInt64, Greatest: math.MinInt64}
	for i, key := range keys {
		if uint64(key)-uint64(sieve.Low) >= sieve.Length {
			continue
		}
		rows++
		if (uint64(numbers[i])^sieve.Like)>>sieve.Bits == 0 {
			n := int64(numbers[i]) << (64 - sieve.Bits) >> (64 - sieve.Bits)
			sum = Sum{sum.Count + 1, min(sum.Least, n), max(sum.Greatest, n), sum.Total + n}
		}
	}
	return rows, sum
}
