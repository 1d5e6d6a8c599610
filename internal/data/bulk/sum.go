package bulk

import "math"

// Sum describes some signed numbers. Their Total wraps around.
type Sum struct{ Count, Least, Greatest, Total int64 }

// SumOf returns the Sum of some numbers.
func SumOf(numbers []int64) Sum {
	least, greatest, total, rest := int64(math.MaxInt64), int64(math.MinInt64), int64(0), numbers
	for ; len(rest) >= 4; rest = rest[4:] {
		a, b, c, d := rest[0], rest[1], rest[2], rest[3]
		least, greatest, total = min(least, min(a, b), min(c, d)), max(greatest, max(a, b), max(c, d)), total+(a+b)+(c+d)
	}
	for _, n := range rest {
		least, greatest, total = min(least, n), max(greatest, n), total+n
	}
	return Sum{int64(len(numbers)), least, greatest, total}
}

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
