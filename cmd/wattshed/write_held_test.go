package main

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHeldInputWaitsWhileItLastsAndLosesNothing(t *testing.T) {
	for _, ends := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			in, source := io.Pipe()
			held := &heldInput{in: in}
			ctx, release := held.hold(t.Context(), 30*time.Second, func() {})
			_, _ = io.WriteString(source, "a")
			if time.Sleep(time.Hour); ctx.Err() != nil {
				t.Fatal("the wait ended while the input lasted")
			}
			if ends {
				source.Close()
				if time.Sleep(31 * time.Second); ctx.Err() == nil {
					t.Fatal("the wait outlasts the input")
				}
			}
			release()
			first := make([]byte, 8)
			if n, err := held.Read(first); string(first[:n]) != "a" || err != nil {
				t.Fatalf("a quiet input first gives %q, and %v", first[:n], err)
			}
			go func() {
				_, _ = io.WriteString(source, "b")
				_, _ = io.WriteString(source, "c")
				source.Close()
			}()
			if rest, err := io.ReadAll(held); err != nil || string(rest) != map[bool]string{false: "bc"}[ends] {
				t.Errorf("the rest is %q, and %v", rest, err)
			}
		})
	}
}
