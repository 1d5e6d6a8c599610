package fleet

import "math/bits"

// The salts keep the draws for different purposes apart.
const (
	saltRegion = iota + 1
	saltCollector
	saltPhase
	saltMeter
	saltKey
	saltFiller
	saltDelay
	saltJitter
	saltReplay
	saltOrder
	saltSample
	saltValues
	saltAligned
)

// draw is a random number that depends only on its arguments. It is SplitMix64's output function.
func draw(seed, salt uint64, n int64) uint64 {
	x := seed + salt*0xd1b54a32d192ed03 + uint64(n)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// below maps a random number onto [0, n).
func below(random uint64, n int64) int64 {
	high, _ := bits.Mul64(random, uint64(n))
	return int64(high)
}

// fraction maps a random number onto [0, 1).
func fraction(random uint64) float64 { return float64(random>>11) / (1 << 53) }

// permute is a bijection of [0, n). It repeats a bijection of the enclosing
// power of two until the result falls inside.
func permute(x, n, seed uint64) uint64 {
	width := bits.Len64(n - 1)
	mask, shift := uint64(1)<<width-1, width/2+1
	for {
		x = (x + seed) * 0x9e3779b97f4a7c15 & mask
		x = (x ^ x>>shift + seed>>32) * 0xbf58476d1ce4e5b9 & mask
		if x ^= x >> shift; x < n {
			return x
		}
	}
}

func floorDiv(a, b int64) int64 {
	if a < 0 {
		a -= b - 1
	}
	return a / b
}

func ceilDiv(a, b int64) int64 { return floorDiv(a+b-1, b) }
