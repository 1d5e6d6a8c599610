package sched

import (
	"bufio"
	"os"
	"strconv"
	"sync"
	"time"
)

var (
	xmu sync.Mutex
	xw  *bufio.Writer
)

func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

func Trace(kind byte, vals ...int) {
	xmu.Lock()
	defer xmu.Unlock()
	if xw == nil {
		f, _ := os.OpenFile(os.Getenv("X_TRACE"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		xw = bufio.NewWriterSize(f, 16<<10)
	}
	b := append(xw.AvailableBuffer(), kind, ' ')
	b = strconv.AppendInt(b, time.Now().UnixMilli()%1e8, 10)
	for _, v := range vals {
		b = strconv.AppendInt(append(b, ' '), int64(v), 10)
	}
	xw.Write(append(b, '\n'))
}
func Ms(d time.Duration) int { return int(d.Milliseconds()) }
