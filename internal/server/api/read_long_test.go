package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// fallingRegisters has a long answer for every question. Each register falls twice, the first time over midnight.
func fallingRegisters(t *testing.T) feederRig {
	var points []querytest.Point
	for i := range 6000 {
		meter := fmt.Sprintf("%c%0100d", 'a'+i%3, i)
		points = append(points, series(meter, monday.Add(-time.Minute), 5*time.Minute, 500, 0, 0.1, 0.2, 0.1, 0.3)...)
	}
	return newFeederRig(t, 0, "register", points)
}

func readerOnCores(r feederRig, cores int) *query.Reader {
	reader := query.NewReader(sched.Real{}, r)
	reader.Within(admit.NewMemory(sched.Real{}, 0, true, true), admit.NewScheduler(sched.Real{}, admit.Machine{Cores: cores}))
	return reader
}

func TestEveryLongAnswerIsTheSameOnAnyNumberOfCores(t *testing.T) {
	one := fallingRegisters(t)
	four := feederRig{one.Cluster, http.NewServeMux()}
	for _, route := range ReadRoutes(readerOnCores(one, 4)) {
		four.mux.HandleFunc(route.Pattern, route.Handler)
	}
	for question, formats := range map[string]string{
		"breaks?field=load": "json csv parquet", "voltage?nominal=230": "json csv", "energy?field=load&by=meter&step=10m": "json csv columns", "total?field=load&by=meter&step=10m": "json",
		"readings?with_label=feeder": "json csv columns", "aggregate?by=meter&by=feeder": "json csv columns", "band?field=load&min=1": "json",
		"top?field=load&n=6000": "json", "latest?": "json csv columns", "silent?since=2027-01-05T00:00:00Z": "json csv", "meters?limit=all": "json csv",
	} {
		for format := range strings.FieldsSeq(formats) {
			target := question + "&prefix=&format=" + format
			if want, got := one.expect(t, target), four.expect(t, target); got != want || format == "json" && len(got) < 2*sendBytes {
				t.Errorf("%s gave %d bytes on one core, and %d on four: %.200s", target, len(want), len(got), got)
			}
		}
	}
}

// faultyFormat panics on any task but the answer's own.
type faultyFormat struct {
	rowFormat
	forked bool
}

func (faultyFormat) fork() rowFormat { return faultyFormat{forked: true} }

func (f faultyFormat) appendRows(dst []byte, _ *query.Rows) []byte {
	if f.forked {
		panic("a bug")
	}
	return append(dst, make([]byte, 1000)...)
}

func TestAPanicInAPrintJobFailsOnlyItsAnswer(t *testing.T) {
	all := point.Selector{From: monday.UnixNano(), To: monday.Add(time.Hour).UnixNano()}
	answer, err := readerOnCores(fallingRegisters(t), 2).Run(t.Context(), plan.Plan{Scan: all})
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Close()
	p := printer{format: faultyFormat{}, answer: answer, out: newSender(t.Context(), httptest.NewRecorder()), idle: newPrintJobs(2)}
	defer p.out.release()
	for rows, _ := answer.Next(); rows != nil && p.err == nil; rows, _ = answer.Next() {
		_ = p.print(rows)
	}
	if p.close(); p.err == nil || !strings.Contains(p.err.Error(), "a bug") || len(p.idle) != cap(p.idle) {
		t.Errorf("the answer ended with %v, and left %d jobs", p.err, len(p.idle))
	}
	if job := <-p.idle; job.rows.Cells() > 0 {
		t.Error("a job has kept the answer's rows")
	}
}
