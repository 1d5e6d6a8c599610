package front

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConnectionEndsOnceAfterAnotherRouterHasCome(t *testing.T) {
	const opened, news = time.Hour, time.Hour + time.Minute
	for range 100 {
		old, young := newLife(opened), newLife(news+redealFrom)
		for _, c := range []struct {
			life      life
			now, news time.Duration
			over      bool
		}{
			{old, opened + shortestLife, 0, false},
			{old, opened + longestLife, 0, true},
			{old, news + redealFrom, news, false},
			{old, news + redealUntil, news, true},
			{young, news + shortestLife, news, false},
		} {
			if c.life.over(c.now, c.news) != c.over {
				t.Fatalf("%+v is wrong", c)
			}
		}
	}
}

func TestAStoppingPortClosesOnceWritesStopOrItsNoticeEnds(t *testing.T) {
	open := func(t *testing.T, writeFor time.Duration) time.Duration {
		stop, signal := context.WithCancel(t.Context())
		s := &Server{Config: Config{Stop: stop}}
		closing, start := s.Closing(), time.Now()
		if writeFor > 0 {
			s.wrote(elapsed())
		}
		signal()
		for synctest.Wait(); closing.Err() == nil; synctest.Wait() {
			time.Sleep(quietFor / 2)
			if time.Since(start) <= writeFor {
				s.wrote(elapsed())
			}
		}
		return time.Since(start)
	}
	for writeFor, want := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 2*time.Second + quietFor, time.Minute: noticeFor} {
		synctest.Test(t, func(t *testing.T) {
			if got := open(t, writeFor); got != want {
				t.Errorf("with writes for %v the port closed after %v, want %v", writeFor, got, want)
			}
		})
	}
}
