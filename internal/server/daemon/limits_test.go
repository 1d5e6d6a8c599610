package daemon

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// limited is a cluster in which retailer R1 has north/kept throughout, north/won from the switch on, and north/lost until then.
// Whatever must stay hidden has "secret" in its text, or 777 in its number.
type limited struct {
	secured
	switched time.Time
	log      string
}

func newLimited(t *testing.T) limited {
	t.Parallel()
	l := limited{switched: time.Now().Add(-2 * time.Hour).Truncate(time.Hour), log: filepath.Join(t.TempDir(), "access.log")}
	l.secured = secured{t, localtest.Start(t, local.Config{Controls: 1, Stores: 1, Secure: true, Environment: []string{"WATTSHED_ACCESS_LOG=" + l.log}})}
	l.run("settings", "--field-kind", "load=power", "--field-kind", "temperature=register")
	l.run("labels", "import", l.file("meter,from,retailer,tariff\nnorth/kept,,R1,day\nnorth/won,,secret,secret\nnorth/won,%[1]s,R1,night\n"+
		"north/lost,,R1,day\nnorth/lost,%[1]s,secret,secret\n", l.at(0)))
	return l
}

func (l limited) at(minutes int) string {
	return l.switched.Add(time.Duration(minutes) * time.Minute).UTC().Format(time.RFC3339)
}

func (l limited) file(format string, arguments ...any) string {
	path := filepath.Join(l.TempDir(), "table.csv")
	must(l.T, os.WriteFile(path, fmt.Appendf(nil, format, arguments...), 0o600))
	return path
}

// lines has a meter's readings each 10 minutes, from one time after the switch up to another.
func (l limited) lines(meter string, from, to int, value float64) (text string) {
	for minute := from; minute < to; minute += 10 {
		text += fmt.Sprintf("r,meter=%s voltage=%v,load=%[2]v,temperature=%[2]v %d\n", meter, value, l.switched.Add(time.Duration(minute)*time.Minute).UnixNano())
	}
	return text
}

func (l limited) as(token, method, target, body string) answer {
	if !strings.Contains(target, "://") {
		target = l.RouterURLs()[0] + target
	}
	return send(l.T, l.Cluster, method, target, body, "Authorization", "Token "+token)
}

func (l limited) write(lines string) {
	expectStatus(l.T, "writing", l.as(l.ClientConfig().Token, "POST", "/write", lines), http.StatusNoContent)
}

// correct makes a replace of each text of lines.
func (l limited) correct(texts ...string) {
	for _, lines := range texts {
		l.run("import", "--replace", "--yes", "--format", "lines", l.file("%s", lines))
	}
}

func (l limited) expect(token, target string, status int, parts ...string) {
	l.Helper()
	got := l.as(token, "GET", target, "")
	if err := localtest.Contains(got.body, parts...); err != nil || got.status != status {
		l.Errorf("%s gave %d, want %d: %v\n%.300s", target, got.status, status, err, got.body)
	}
}

// variations returns ways to ask an operation, with those of some parameters that it takes.
func (l limited) variations(o operation) (targets []string) {
	example, _ := o.example(l.T, l.Cluster)
	base, text, _ := strings.Cut(example, "?")
	takes := api.ParametersOf(o.String())
	for _, variation := range []string{
		"prefix=", "prefix=&limit=all&step=30m&by=meter&by=tariff", "meter=north/lost&meter=north/secret&meter=north/won&meter=south/secret",
		"prefix=south/", "label=retailer:secret", "prefix=&by=retailer&with_label=tariff", "prefix=&format=csv&limit=all", "prefix=&format=columns",
		"prefix=&explain=true", "prefix=north/&after=north/kept&rank=max", "prefix=&limit=all&to=" + l.at(0), "prefix=&limit=all&to=" + l.at(10),
		"query=load&match[]=load", `query=sum(sum_over_time(load[3h]))&match[]={tariff="secret"}`, "query=max by (tariff) (max_over_time(load[3h]))",
		`query=topk(1, last_over_time(load{meter=~".*"}[3h]))&match[]=all = max(max_over_time(load[5h]))`, "query=load[3h]", "query=quantile_over_time(1, load[3h])",
		`query=count(count_over_time({__name__=~".%2B",retailer!="R1"}[3h]))`, "query=max(max_over_time(load[1h]))&step=1h",
		"query=sum(load)&lookback_delta=30m&time=" + l.at(1), "query=load&lookback_delta=30m&time=" + l.at(1),
	} {
		values, _ := url.ParseQuery(text)
		for _, name := range []string{"by", "prefix", "explain", "limit"} {
			values.Del(name)
		}
		for name, value := range map[string]string{"from": l.at(-120), "start": l.at(-120), "to": l.at(100), "end": l.at(100), "time": l.at(60), "since": l.at(-30)} {
			values.Set(name, value)
		}
		values["step"] = []string{"10m"}
		changes, err := url.ParseQuery(variation)
		must(l.T, err)
		for name, value := range changes {
			values[name] = value
		}
		for name := range values {
			if strings.HasPrefix(o.Path, "/v1/") && !slices.Contains(takes, name) {
				values.Del(name)
			}
		}
		for _, label := range []string{"/meter/", "/tariff/"} {
			targets = append(targets, strings.Replace(base, "/meter/", label, 1)+"?"+values.Encode())
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// tokens makes one with each kind of limit.
func (l limited) tokens() map[string]string {
	return map[string]string{
		"prefix": l.run("token", "create", "p", "--scope", "read", "--prefix", "north/k"),
		"label":  l.run("token", "create", "l", "--scope", "read", "--label", "retailer:R1"),
		"editor": l.run("token", "create", "e", "--scope", "edit", "--prefix", "north/k"),
		"admin":  l.ClientConfig().Token,
	}
}

// Every route of the description is asked, so a new one is too. What a limited token is told must not change when others' readings,
// labels and exchanges arrive.
func TestALimitedTokenSeesNothingOfOthersByAnyRoute(t *testing.T) {
	l := newLimited(t)
	tokens := l.tokens()
	l.write(l.lines("north/kept", -120, 100, 200) + l.lines("north/won", 0, 100, 201) + l.lines("north/lost", -120, 0, 202))
	l.correct(l.lines("north/kept", 0, 10, 199), l.lines("north/kept", 0, 10, 200))
	const exchanges = "meter,field,at,final,initial\n"
	l.run("exchanges", "import", l.file(exchanges+"north/kept,temperature,%s,200,200\n", l.at(5)))
	moving := regexp.MustCompile(`"(version|hot_from)":[^,]*|"basis":\{[^}]*\}|\d{13}\n`)
	askAll := func() map[[3]string]answer {
		answers := map[[3]string]answer{}
		for _, o := range describedOperations(t) {
			for _, target := range l.variations(o) {
				for name, token := range tokens {
					if o.Method == http.MethodGet && o.scope() == auth.Read && (name != "admin" || api.TakesLimited(o.String(), auth.Read) && o.Path != "/v1/changes") {
						got := l.as(token, o.Method, target, "")
						got.body = moving.ReplaceAllString(got.body, "")
						answers[[3]string{name, o.Path, target}] = got
					}
				}
			}
		}
		return answers
	}
	before := askAll()
	l.write(l.lines("north/secret", -120, 100, 777) + l.lines("south/secret", -120, 100, 777) + l.lines("north/won", -120, 0, 777) + l.lines("north/lost", 0, 100, 777))
	l.correct(l.lines("north/secret", 0, 10, 777.5) + l.lines("north/won", -10, 0, 777.5) + l.lines("north/lost", 0, 10, 777.5))
	l.run("labels", "import", l.file("meter,retailer,tariff\nnorth/secret,secret,secret\nsouth/secret,R2,day\nsouth/secret2,R2,day\n"))
	l.run("exchanges", "import", l.file(exchanges+"north/won,temperature,%[1]s,777,777\nnorth/a-secret,temperature,%[1]s,777,777\n", l.at(-55)))
	answered, sensitive := map[string]bool{}, map[string]bool{}
	for key, got := range askAll() {
		name, path := key[0], key[1]
		if name == "admin" {
			sensitive[path] = sensitive[path] || got.body != before[key].body
			continue
		}
		answered[path] = answered[path] || got.status == http.StatusOK
		// The feed moves with the present. The step from another's reading to the token's own is a break, which marks the answer.
		mayDiffer := path == "/v1/changes" || path == "/v1/breaks" && name == "label"
		shows := got.status == http.StatusOK && regexp.MustCompile(`[^\d.]777\b|/secret|:"secret"`).MatchString(got.body)
		if shows || got.body != before[key].body && !mayDiffer {
			t.Errorf("%v gave\n%.700s\nand before that\n%.700s", key, got.body, before[key].body)
		}
	}
	for path, isSensitive := range sensitive {
		const constant = "/v1/schema /v1/access /api/v1/labels /api/v1/metadata /api/v1/rules /api/v1/query_exemplars"
		if !answered[path] || isSensitive == slices.Contains(strings.Fields(constant), path) {
			t.Errorf("the test shows nothing of %s: it was answered %v, and the admin's answer changed %v", path, answered[path], isSensitive)
		}
	}

	all := "prefix=&from=" + l.at(-120) + "&to=" + l.at(100)
	l.expect(tokens["label"], "/v1/aggregate?field=load&by=meter&"+all, 200, `"sum":4400}`, `"sum":2424}`, `"sum":2010}`)
	l.expect(tokens["label"], "/v1/voltage?"+all, 200, `"north/lost","windows":22,"missing":10,`, `"north/won","windows":22,"missing":12,`)
	l.expect(tokens["label"], "/v1/labels?meter=north/lost", 200, `{"retailer":"R1","tariff":"day"}`, l.at(0)+`","labels":{"retailer":"","tariff":""}`)
	l.expect(tokens["label"], "/v1/labels?label=tariff:night", 200, `"rows":[{"meter":"north/won"`)
	l.expect(tokens["label"], "/v1/labels?label=tariff:secret", 200, `"rows":[]`)
	l.expect(tokens["label"], "/v1/labels?label=retailer:secret", 200, `"rows":[]`)
	l.expect(tokens["label"], "/v1/labels?label=none:x", 400, "no label")
	l.expect(tokens["label"], "/v1/exchanges?prefix=", 200, `"rows":[{"meter":"north/kept"`)
	l.expect(tokens["prefix"], "/v1/changes?prefix=south/&from="+l.at(0), 200, "[\n]", `"reread":[]`, `"cluster":"`)
	l.expect(tokens["label"], "/v1/changes?"+all, 403, "change feed")
	l.expect(tokens["label"], "/v1/access", 200, `{"name":"l","scope":"read","labels":["retailer:R1"]}`)
	l.expect(l.run("token", "create", "n", "--scope", "read", "--label", "supplier:R1"), "/v1/readings?"+all, 403, "no import of labels has added")
	must(t, localtest.Contains(l.run("query", "latest", "--prefix", "", "--token", tokens["label"]), "north/kept", "north/won", "201"))
	must(t, localtest.Contains(l.run("token", "list"), `prefix "north/k"`, `label "retailer:R1"`))

	// A change of retailer holds as soon as its import has returned.
	l.run("labels", "import", l.file("meter,retailer\nnorth/kept,R2\n"))
	l.expect(tokens["label"], "/v1/readings?meter=north/kept&from="+l.at(-120)+"&to="+l.at(100), 200, "[\n]")
}

func TestALimitedTokenIsRefusedWhatItsRouteCannotLimit(t *testing.T) {
	l := newLimited(t)
	for _, scope := range []auth.Scope{auth.Read, auth.Write, auth.Edit} {
		token := l.run("token", "create", string(scope), "--scope", string(scope), "--prefix", "north/")
		for _, o := range describedOperations(t) {
			if target, body := o.example(t, l.Cluster); o.scope() != auth.Public && (!scope.Allows(o.scope()) || !api.TakesLimited(o.String(), scope)) {
				o.check(t, l.as(token, o.Method, target, body), http.StatusForbidden)
			}
		}
	}
	for _, flags := range []string{"admin --prefix a", "monitor --prefix a", "edit --label a:b", "write --label a:b", "read --label a", "read --label a:", "read --prefix="} {
		if _, err := l.try(append([]string{"token", "create", "bad", "--scope"}, strings.Fields(flags)...)...); err == nil {
			t.Errorf("--scope %s made a token", flags)
		}
	}
	bad := api.TokenGrant{Scope: auth.Admin, Limit: auth.Limit{Prefix: "a"}, SHA256: auth.HashToken("bad")}
	if err := localtest.Client(t, l.Cluster).Call(t.Context(), "PUT", "/v1/tokens/bad", bad, nil); err == nil {
		t.Error("the API made an admin with a prefix")
	}
}

func TestAWriteOutsideThePrefixIsForbiddenByLine(t *testing.T) {
	l := newLimited(t)
	config := l.ClientConfig()
	config.Token = l.run("token", "create", "head-end", "--scope", "write", "--prefix", "north/")
	for round := range 4 { // A connection's later requests take another way through the router, and so do packed ones.
		config.Gzip = round%2 == 1
		writer, err := client.New(config)
		must(t, err)
		for i := range 3 {
			lines := l.lines("north/a", i, i+1, 1) + l.lines("north", i, i+1, 777) + l.lines("south/a", i, i+20, 777) + l.lines("north/b", i, i+1, 1)
			result, err := writer.WriteLines(t.Context(), []byte(lines), client.Nanoseconds)
			if r := result.Refused; err != nil || len(r) != 1 || r[0].Reason != client.Forbidden || r[0].Retryable || !slices.Equal(r[0].Lines, []int{2, 3, 4}) {
				t.Fatalf("%+v: %v", result, err)
			}
		}
		writer.Close()
	}
	got := l.as(config.Token, "POST", "/v1/write/json", fmt.Sprintf(`[{"meter":"north/a","time":%[1]q,"load":1},{"meter":"south/a","time":%[1]q,"load":777}]`, l.at(9)))
	expectStatus(t, "JSON", got, http.StatusUnprocessableEntity)
	must(t, localtest.Contains(got.body, `"accepted":1`, `"reason":"forbidden"`, `"lines":[2]`))
	l.expect(l.ClientConfig().Token, "/v1/meters?prefix=", 200, "[\n"+`{"meter":"north/a"},`+"\n"+`{"meter":"north/b"}`+"\n]")
}

func TestAnEditorCorrectsItsOwnMetersAndErasesNothing(t *testing.T) {
	l := newLimited(t)
	admin := l.ClientConfig().Token
	whole, north := l.run("token", "create", "vee", "--scope", "edit"), l.run("token", "create", "vee-north", "--scope", "edit", "--prefix", "north/")
	l.write(l.lines("north/a", 0, 20, 1) + l.lines("south/secret", 0, 20, 1))
	l.run("delete", "--meter", "north/a", "--meter", "south/secret", "--from", l.at(10), "--to", l.at(11), "--yes")
	old := l.switched.AddDate(0, -1, 0).UTC().Format(time.RFC3339)
	table := func(meter, at string) string { return l.file("meter,time,load\n%s,%s,5\n", meter, at) }
	for _, allowed := range [][]string{
		{north, "import", table("north/a", old)}, {north, "import", "--replace", "--yes", table("north/a", l.at(0))}, {whole, "import", table("south/b", old)},
		{north, "labels", "import", l.file("meter,tariff\nnorth/a,day\n")}, {whole, "labels", "import", l.file("meter,tariff\nsouth/b,day\n")},
		{north, "exchanges", "import", l.file("meter,field,at,final,initial\nnorth/a,temperature,%s,1,1\n", l.at(5))}, {whole, "status"},
	} {
		l.run(append(allowed[1:], "--token", allowed[0])...)
	}
	l.expect(north, "/v1/status/cold", 200, `"time"`)
	l.expect(north, "/v1/settings", 200, `"cold_url":"hidden"`)
	l.expect(whole, "/v1/settings", 200, `"cold_url":"http`)
	l.expect(north, "/v1/history?prefix=&from="+l.at(0)+"&to="+l.at(1), 200, `"token":"vee-north"`, `"old":{"load":1},"new":{"load":5}`)
	if said, err := l.try("import", table("north/a", old), "--token", north); err != nil || strings.Contains(said, "Cannot tell") {
		t.Errorf("an import by a token with a prefix said %q: %v", said, err)
	}
	for want, refused := range map[string][]string{
		"forbidden":             {north, "import", "--replace", "--yes", table("south/secret", l.at(0))},
		"lacks the prefix":      {north, "import", table("south/c", old)},
		"restore erased":        {whole, "import", "--replace", "--yes", table("north/a", l.at(10))},
		"only an admin token":   {whole, "delete", "--meter", "north/a", "--yes"},
		"needs an admin token":  {whole, "settings", "--hot-retention", "30d"},
		"outside the token's":   {north, "labels", "import", l.file("meter,tariff\nnorth/a,night\nsouth/b,night\n")},
		"the exchanges were no": {north, "exchanges", "import", l.file("meter,field,at,final,initial\nsouth/b,temperature,%s,1,1\n", l.at(5))},
	} {
		if _, err := l.try(append(refused[1:], "--token", refused[0])...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v, want %s", refused[1:], err, want)
		}
	}
	expectStatus(t, "replacing all labels", l.as(north, "POST", "/v1/labels?replace=true", "meter,tariff\nnorth/a,day\n"), http.StatusForbidden)
	l.expect(admin, "/v1/aggregate?prefix=&field=load&by=meter&by=tariff&from=0&precision=s&to=9999999999", 200,
		`"north/a","labels":{"tariff":"day"}`, `"count":2,"min":5,"max":5,`, `"south/b","labels":{"tariff":"day"}`, `"count":1,"min":1,"max":1,"sum":1}}`+"\n]")
	if edits := l.as(north, "GET", "/v1/edits", "").body; strings.Contains(edits, "secret") || strings.Contains(edits, `"vee"`) || !strings.Contains(edits, `["north/a"]`) {
		t.Errorf("the editor of north/ is shown %s", edits)
	}
	l.awaitLog("r1", "an admin's action", "token=vee-north")

	// Control checks the token again, so a router cannot make a delete of it.
	request := cluster.EditRequest{RequestID: "sly", Kind: cluster.EditDelete, Meters: []string{"north/a"}, To: time.Now().UnixNano()}
	if _, err := rpc.OrderJSON[uint64](l.peer("other.example", "router", ""), l.Process("c1").Listen, rpc.KindBeginEdit, callPatience, request, whole); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("control answered an editor's delete with %v", err)
	}
}

func TestEachReadIsInTheAccessLogOrIsRefused(t *testing.T) {
	l := newLimited(t)
	token := l.run("token", "create", "analyst", "--scope", "read")
	read := func() (lines []map[string]any) {
		text, err := os.ReadFile(l.log)
		must(t, err)
		for line := range strings.Lines(string(text)) {
			lines = append(lines, nil)
			must(t, json.Unmarshal([]byte(line), &lines[len(lines)-1]))
		}
		if strings.Contains(string(text), "wst_") {
			t.Error("the log has a token")
		}
		return lines
	}
	const quiet = "/v1/status /v1/load /v1/settings /v1/schemes /v1/partitions /v1/schema /v1/access /v1/cold /v1/cold/{group} /v1/cold/{group}/read-back"
	for _, o := range describedOperations(t) {
		if target, body := o.example(t, l.Cluster); o.scope() == auth.Read && !slices.Contains(strings.Fields(quiet), o.Path) {
			before := len(read())
			l.as(token, o.Method, target, body)
			if lines := read(); len(lines) != before+1 || lines[before]["token"] != "analyst" || !strings.Contains(target, fmt.Sprint(lines[before]["call"], "?")) {
				t.Errorf("%v was logged as %v", o, lines[before:])
			}
		}
	}
	must(t, os.Rename(l.log, l.log+".1"))
	send(t, l.Cluster, "POST", l.RouterURLs()[0]+"/v1/readings?p="+token, "meter=a%0A%22}&meter=b&from=60&to=120&precision=s", "Content-Type", "application/x-www-form-urlencoded")
	l.expect(token, "/api/v1/query?query=load&time=60", 200)
	lines := read()
	if got := fmt.Sprint(lines[0]["meters"], lines[0]["from"], lines[0]["to"], lines[1]["expressions"], lines[1]["to"]); got !=
		"[a\n\"} b]1970-01-01T00:01:00Z1970-01-01T00:02:00Z[load]1970-01-01T00:01:00Z" {
		t.Errorf("the log has %v", lines)
	}
	must(t, os.Remove(l.log))
	must(t, os.Mkdir(l.log, 0o700))
	l.expect(token, "/v1/latest?prefix=", http.StatusServiceUnavailable, "access log")
	l.expect(token, "/v1/labels?prefix=", http.StatusServiceUnavailable, "access log")
}
