package sched

import "sync"

// Poll makes a call for each key at once, and returns the answers so far when they are enough or all calls have ended.
func Poll[K comparable, A any](rt Runtime, keys []K, enough func(map[K]A) bool, call func(K) (A, error)) map[K]A {
	var mu sync.Mutex
	answers, left, over, done := map[K]A{}, len(keys), false, rt.NewSignal()
	for _, key := range keys {
		rt.Go(func() {
			answer, err := call(key)
			mu.Lock()
			defer mu.Unlock()
			if over {
				return
			}
			if left--; err == nil {
				answers[key] = answer
			}
			if over = left == 0 || enough(answers); over {
				done.Notify()
			}
		})
	}
	if len(keys) > 0 {
		done.Wait(Forever)
	}
	return answers
}
