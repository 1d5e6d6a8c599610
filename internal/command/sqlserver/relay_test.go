package sqlserver

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestMessagesArePassedWholeHoweverTheyArrive(t *testing.T) {
	var stream []byte
	ends := map[int]bool{0: true}
	for _, size := range []int{0, 1, 30, 0, 11, 100} {
		stream, _ = (&pgproto3.CopyData{Data: bytes.Repeat([]byte{'Z'}, size)}).Encode(stream)
		ends[len(stream)] = true
	}
	for cut := range len(stream) + 1 {
		for _, in := range []*bufio.Reader{bufio.NewReaderSize(bytes.NewReader(stream[:cut]), 16), bufio.NewReader(iotest.OneByteReader(bytes.NewReader(stream[:cut])))} {
			var out, kinds bytes.Buffer
			between, _ := passMessages(&out, in, func(kind byte) { kinds.WriteByte(kind) })
			lacksOnlyPartOfAHead := bytes.HasPrefix(stream, out.Bytes()) && cut-out.Len() < 5
			if !lacksOnlyPartOfAHead || between != ends[out.Len()] || cut == len(stream) && kinds.String() != "dddddd" {
				t.Fatalf("of %d bytes, %d were passed with the kinds %q, and between is %v", cut, out.Len(), &kinds, between)
			}
		}
	}
}

func TestTheClockRunsOnlyWhileAnAnswerIsOwed(t *testing.T) {
	// Each has the kinds that a client sends, and then those of the answers, by turns.
	for talk, runs := range map[string]bool{
		"Q TDC": true, "Q TDCZ": false, "QQ TDCZ": true, "PBDES 12TDC": true, "PBDES 12TDCZ": false,
		"PDH 1tT": false, "PDH 1tn": false, "PDH 1t": true, "PBEH 12D": true, "PBEH 12Ds": false, "PBEH 12HdcC": false, "CH 3": false,
		"PBEBEH 12DC2": true, "PDH 1tT BEH 2": true, "PDH E": true, "PDH E S Z": false, "PBEQ 12CTC": true, "PBESPBE EZ12": true,
	} {
		clock := newStatementClock(time.Hour, func() {})
		for turn, kinds := range strings.Fields(talk) {
			for _, kind := range []byte(kinds) {
				[]func(byte){clock.asked, clock.answered}[turn%2](kind)
			}
		}
		if clock.timer.Stop() != runs {
			t.Errorf("after %q, whether the clock runs should be %v", talk, runs)
		}
	}
}
