package summary

import "iter"

// maxChoices bounds the search for a row's points among more. It covers all the choices among 18.
const maxChoices = 1 << 16

// A gap is the indexes from from up to to.
type gap struct{ from, to int }

// choices yields up to maxChoices ways to leave out some of n points. Those with the fewest gaps come first, since
// readings mostly go missing in runs.
func choices(n, leftOut int) iter.Seq[[]gap] {
	return func(yield func([]gap) bool) {
		tried := 0
		var place func(gaps []gap, from, left int) bool
		place = func(gaps []gap, from, left int) bool {
			later := cap(gaps) - len(gaps) - 1
			if later < 0 {
				tried++
				return yield(gaps) && tried < maxChoices
			}
			for ; from+left+later <= n; from++ {
				for size := left - later; size == left || later > 0 && size > 0; size-- {
					if !place(append(gaps, gap{from, from + size}), from+size+1, left-size) {
						return false
					}
				}
			}
			return true
		}
		for count := min(1, leftOut); count <= min(leftOut, n-leftOut+1) && place(make([]gap, 0, count), 0, leftOut); {
			count++
		}
	}
}

// without appends the timestamps that lie in no gap.
func without(dst, times []int64, gaps []gap) []int64 {
	from := 0
	for _, g := range gaps {
		dst, from = append(dst, times[from:g.from]...), g.to
	}
	return append(dst, times[from:]...)
}
