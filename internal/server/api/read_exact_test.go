package api

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func TestEqualMeansRankInOrderOfId(t *testing.T) {
	var points []querytest.Point
	for i, meter := range strings.Fields("a b c d e f g h i") {
		for second := range int64(i + 1) {
			points = append(points, report(meter, 610+second, 229.7, 0, 0))
		}
	}
	_, body, _ := newReadRig(t, points).ask("/v1/top?prefix=&field=voltage&n=3&from=600&to=700&precision=s&format=csv")
	if got := regexp.MustCompile(`(?m)^.,`).FindAllString(body, -1); strings.Join(got, "") != "a,b,c," || strings.Contains(body, "229.70") {
		t.Errorf("got %s", body)
	}
}

func TestParquetHasNullForAFigureThatOverflows(t *testing.T) {
	_, body, _ := newReadRig(t, []querytest.Point{report("a", 20, 1.7e308, 0, 0), report("a", 30, 1.6e308, 0, 0)}).ask("/v1/readings?meter=a&from=0&to=700&precision=s&format=parquet")
	rows := make([]parquet.Row, 1)
	if n, _ := parquet.NewReader(strings.NewReader(body)).ReadRows(rows); n != 1 || !rows[0][4].IsNull() || !rows[0][10].IsNull() {
		t.Errorf("got %v", rows)
	}
}

func TestSilentSaysWhenItJudgesByTheStartOfAColdBucket(t *testing.T) {
	r := newReadRig(t, []querytest.Point{report("a", 50, 1, 1, 1), report("b", 70, 1, 1, 1)})
	for since, moved := range map[string]bool{"60": false, "90": true, "615": false} {
		_, body, _ := r.ask("/v1/silent?prefix=&from=0&precision=s&since=" + since)
		if strings.Contains(body, "silent since its start, 1970-01-01T00:01:00Z") != moved || strings.Contains(body, `"since":60,`) != moved ||
			!strings.Contains(body, `"a"`) {
			t.Errorf("since %s gave %s", since, body)
		}
	}
}

func TestABodyThatIsNoFormIsRefused(t *testing.T) {
	form := "--b\r\nContent-Disposition: form-data; name=\"to\"\r\n\r\n100\r\n--b--\r\n"
	response, err := http.Post(newReadRig(t, fewReports()).url+"/v1/latest?meter=007", "multipart/form-data; boundary=b", strings.NewReader(form))
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
		t.Errorf("got %s", response.Status)
	}
}
