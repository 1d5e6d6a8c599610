package conformance

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

const errorShape = `{"code":"*","message":"*","error":"*"}`

func zipped(text string) string {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	packer.Close()
	return packed.String()
}

func TestIDsTimestampsAndValuesAreKeptExactly(t *testing.T) {
	n, now := newSite(t).single("--ignore-tags z,a --measurements any,r"), thisSecond()
	ids := []string{"7", "007", "A", "a", "a b", "a,b", "a=b", `a"b`, "a/b", "a%2F+&", "<é>", "電力", "😀", "\uffff", strings.Repeat("x", 128)}
	var rows []string
	for _, id := range slices.Sorted(slices.Values(ids)) {
		escaped := strings.NewReplacer(" ", `\ `, ",", `\,`, "=", `\=`).Replace(id)
		n.write("any,z=1,meter=%s,a=2 load=1 %d", escaped, now+1).is(204, "")
		rows = append(rows, fmt.Sprintf(`{"meter":%q,"time":%d,"load":1,"voltage":"-","end":"-","a":"-"}`, id, now+1))
		n.readAll("meter="+url.QueryEscape(id)).is(200, `{"rows":[%s]}`, rows[len(rows)-1])
	}
	n.readAll("prefix=").is(200, `{"rows":[%s],"complete":true}`, strings.Join(rows, ","))

	values := [][2]string{
		{"0.1", "0.1"}, {"-0.0", "-0.0"}, {"0.30000000000000004", "0.30000000000000004"}, {"5e-324", "5e-324"}, {"1E+3", "1000.0"},
		{"-1.7976931348623157e308", "-1.7976931348623157e308"}, {"9007199254740992i", "9007199254740992.0"}, {"-12i", "-12.0"}, {"12u", "12.0"},
		{"1152921504606846976i", "1152921504606846976.0"}, {"1.", "1.0"}, {".5", "0.5"}, {"3.14159265358979323846264338", "3.141592653589793"},
	}
	for i, value := range values {
		n.write("r,meter=v%d voltage=%s %d", i, value[0], now).is(204, "")
		n.readAll(fmt.Sprint("meter=v", i)).is(200, `{"rows":[{"voltage":%s}]}`, value[1])
	}
}

func TestRepeatsAddedFieldsAndConflicts(t *testing.T) {
	n, now := newSite(t).single("--ignore-tags * --measurements *"), thisSecond()
	n.write("r,meter=a voltage=1 %[1]d\nother,meter=a,x=y voltage=1i %[1]d", now).is(204, "")
	n.write("r,meter=a voltage=1.0,load=2 %d", now).is(204, "")
	n.write("r,meter=a load=3,temperature=4 %[1]d\nr,meter=a load=2 %[1]d\nr,meter=b load=1 %[1]d\nr,meter=b load=2 %[1]d", now).
		is(422, `{"accepted":2,"refused":[{"reason":"conflict","retryable":false,"lines":[1,4],"detail":"*"}]}`).is(422, errorShape)
	n.readAll("prefix=").is(200, `{"rows":[{"meter":"a","voltage":1,"load":2,"temperature":"-"},{"meter":"b","load":1}]}`)
	n.await("/v1/status", `{"settled":true,"nodes":[{"name":"n1","roles":["control","store","router"],"http":%q,"state":"up","control_leader":true}]}`, n.http)
}

func TestEachBadLineIsRefusedByItself(t *testing.T) {
	n, now := newSite(t).single(""), thisSecond()
	for _, line := range []string{
		"r load=1 T", "r,other=a load=1 T", "r,meter= load=1 T", "r,meter=a load=1", "r,meter=a current=1 T", "r,meter=a load=1,current=1 T",
		"r,meter=a T", "r,meter=a load= T", "r,meter=a load=NaN T", "r,meter=a load=Inf T", "r,meter=a load=1e999 T", `r,meter=a load="1" T`,
		"r,meter=a load=true T", "r,meter=a load=9007199254740993i T", "r,meter=a load=18446744073709551615u T", "r,meter=a load=1 T.5",
		"r,meter=a load=1 99999999999999999999", "r,meter=a load=1 T more", "r,meter=\xff load=1 T", "nonsense", "\x00\x01",
		"r,meter=" + strings.Repeat("x", 129) + " load=1 T", "r,meter=" + strings.Repeat("é", 65) + " load=1 T",
	} {
		n.write("# comment\n\n%s\r\nr,meter=good load=1 %d\n", strings.ReplaceAll(line, "T", fmt.Sprint(now)), now).
			is(422, `{"accepted":1,"refused":[{"reason":"invalid","retryable":false,"lines":[3]}]}`)
	}
	for reason, stamps := range map[string][]int64{"too_old": {now - (7*24*3600+100)*second, now / second, 0, -1}, "future": {now + 40*second, 9e18}} {
		for _, stamp := range stamps {
			n.write("r,meter=a load=1 %d", stamp).is(422, `{"accepted":0,"refused":[{"reason":%q,"retryable":false}]}`, reason)
		}
	}
	n.write("r,meter=good load=2 %d", now-890*second).is(204, "")
	n.readAll("prefix=").is(200, `{"rows":[{"meter":"good","load":2},{"meter":"good","load":1}]}`)
	refused := n.write("%sr,meter=good load=1 %d", strings.Repeat("bad\n", 20000), now).is(422, `{"accepted":1}`).list("refused")
	if lines, _ := refused[0]["lines"].([]any); len(lines) != 20000 {
		t.Errorf("%d of 20000 refused lines are listed", len(lines))
	}
}

func TestBodiesAndInfluxDBsCalls(t *testing.T) {
	n, now := newSite(t).single(""), thisSecond()
	line := func(meter string) string { return fmt.Sprintf("r,meter=%s load=1 %d\n", meter, now) }
	padded := func(meter string, size int) string {
		return line(meter) + strings.Repeat("#"+strings.Repeat("x", 998)+"\n", size/1000)
	}
	post := func(body string, headers ...string) answer {
		return n.send(http.MethodPost, "/write?db=any", body, headers...)
	}
	post("").is(204, "")
	post(line("form"), "Content-Type", "application/x-www-form-urlencoded").is(204, "")
	post(zipped(line("gzip")), "Content-Encoding", "gzip").is(204, "")
	post(padded("large", 31_990_000)).is(204, "")
	post(padded("no", 34<<20)).is(413, errorShape)
	post(zipped(padded("no", 34<<20)), "Content-Encoding", "gzip").is(413, errorShape)
	post(line("no"), "Content-Encoding", "gzip").is(400, errorShape)
	whole := zipped(padded("no", 5<<20))
	post(whole[:len(whole)-4], "Content-Encoding", "gzip").is(400, errorShape)
	n.send(http.MethodPost, "/write?precision=fortnight", line("no")).is(400, errorShape)
	n.readAll("prefix=").is(200, `{"rows":[{"meter":"form"},{"meter":"gzip"},{"meter":"large"}]}`)

	for precision, unit := range map[string]int64{"": 1, "n": 1, "ns": 1, "u": 1e3, "us": 1e3, "ms": 1e6, "s": 1e9, "m": 60e9} {
		for _, path := range []string{"/write?db=d", "/api/v2/write?org=o&bucket=b"} {
			n.send(http.MethodPost, path+"&precision="+precision, fmt.Sprintf("r,meter=p%s load=1 %d", precision, now/unit), "Authorization", "Token any").is(204, "")
		}
		n.readAll("meter=p"+precision).is(200, `{"rows":[{"time":%d}]}`, now/unit*unit)
	}
	n.get("/ping").is(204, "")
	n.send(http.MethodHead, "/ping", "").is(204, "")
	n.get("/health").is(200, `{"status":"pass"}`)
	n.send(http.MethodPost, "/query?q=CREATE+DATABASE+%22d%22", "").is(200, `{"results":[{"statement_id":0}]}`)
}

func TestFieldsAndTheMeterTagAreSettings(t *testing.T) {
	fields := strings.Split("a,b,c,d,e,f,g,h,i,j,k,l,m,n,kWh,power_factor", ",")
	n, now := newSite(t).single("--ignore-tags meter --meter-tag id --fields "+strings.Join(fields, ",")), thisSecond()
	n.write("r,id=x,meter=y %s=1 %d", strings.Join(fields, "=1,"), now).is(204, "")
	n.write("r,meter=x a=1 %[1]d\nr,id=x voltage=1 %[1]d", now).is(422, `{"refused":[{"reason":"invalid"}]}`)
	n.readAll("prefix=").is(200, `{"rows":[{"meter":"x","%s":1}]}`, strings.Join(fields, `":1,"`))
}

// A point within --max-future is never refused for good, though it may need a retry.
func TestMaxFutureIsHalfOfAGivenLead(t *testing.T) {
	n := newSite(t).single("--lead 40s")
	n.write("r,meter=a load=1 %d", time.Now().UnixNano()+17*second).is(204, "")
	n.write("r,meter=a load=1 %d", time.Now().UnixNano()+35*second).is(422, `{"refused":[{"reason":"future"}]}`)
}

func TestARoutersWrongClockMakesNoRefusalFinal(t *testing.T) {
	s := newSite(t)
	nodes := s.nodes("control,store", "router --clock-offset 1h", "router --clock-offset -1h")
	s.run("init --url http://%s --stores 1 --replicas 1 --late-window 20s", nodes[0].http)
	for _, router := range nodes[1:] {
		router.awaitReady()
		router.write("r,meter=%s load=1 %d", router.name, thisSecond()).is(204, "")
		router.readAll("meter="+router.name).is(200, `{"rows":[{"load":1}],"complete":true}`)
	}
}

func TestWithoutReplicasTheAnswerIsAPlain503(t *testing.T) {
	s := newSite(t)
	nodes := s.nodes("control,router", "store")
	s.run("init --url http://%s --stores 1 --replicas 1", nodes[0].http)
	nodes[1].kill()
	a := nodes[0].write("r,meter=secret load=1 %[1]d\nr,meter=secret secret=1 %[1]d", thisSecond()).is(503, errorShape).is(503, `{"accepted":0}`)
	reasons := map[any]any{}
	for _, refusal := range a.list("refused") {
		reasons[refusal["reason"]] = refusal["retryable"]
	}
	if !matches(object{"invalid": false, "unavailable": true}, object{"invalid": reasons["invalid"], "unavailable": reasons["unavailable"]}) ||
		strings.Contains(a.text, "secret") || a.header.Get("Retry-After") != "" {
		t.Errorf("the answer is %v %s", a.header, a.text)
	}
}
