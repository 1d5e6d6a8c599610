package clients

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAReadingInJSONIsStoredExactlyOrRefusedByItself(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Settings: []string{"--meter-tag=device id"}})
	api, now := localtest.Client(t, cluster), time.Now().UnixMilli()-1
	object := func(id, rest string) string {
		return fmt.Sprintf(`{"meter":%s,"time":%d,"voltage":230.1,"load":1%s}`, id, now, rest)
	}
	for _, broken := range []string{"junk", "[" + object(`"cut"`, "")} {
		if _, err := api.WriteJSON(t.Context(), []byte(broken), client.Milliseconds); err == nil || !strings.Contains(err.Error(), "not JSON") {
			t.Errorf("%s gave %v", broken, err)
		}
	}
	readings := []string{
		object(`"007"`, ""), object(`"slash\\"`, ""), object("541448800000000001", ""), object(`"other"`, `,"current":1`),
		object("\"M\xfc\"", ""), object("541448800000000002.0", `,"temperature":null`), strings.Replace(object(`"007"`, ""), "230.1", "9", 1),
	}
	refused, err := api.WriteJSON(t.Context(), []byte("["+strings.Join(readings, ",")+"]"), client.Milliseconds)
	localtest.Must(t, err)
	if len(refused) != 2 || !slices.Equal(refused[0].Lines, []int{2, 4, 5}) || refused[1].Reason != client.Conflict || !slices.Equal(refused[1].Lines, []int{7}) {
		t.Fatalf("it refused %+v", refused)
	}
	localtest.Must(t, localtest.Contains(refused[0].Detail, "line 2: a meter id must", "no such field"))
	want := []reading{{"007", now, 230.1, 1}, {"541448800000000001", now, 230.1, 1}, {"541448800000000002.0", now, 230.1, 1}}
	localtest.Must(t, audit(t.Context(), api, "", want, time.Now()))
}

func TestTheCommandsWriteAndImportJSON(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Settings: []string{"--meter-tag=device"}})
	now := time.Now().UnixMilli() - 1
	for _, verb := range []string{"write", "import"} {
		want := []reading{{verb + "/a", now, 230.1, 1}, {verb + "/b", now, 230.2, 2}}
		command := exec.Command(localtest.Binary(t), verb, "--format=json", "--precision=ms", "--url", cluster.RouterURLs()[0])
		command.Stdin = strings.NewReader("\ufeff" + inJSON(want[:1]) + "\r\n{}\r\n" + inJSON(want[1:]))
		said, err := command.CombinedOutput()
		if err == nil || !strings.Contains(string(said), `line 2: a reading needs one "meter"`) {
			t.Errorf("%s ended with %v: %s", verb, err, said)
		}
		localtest.Must(t, audit(t.Context(), localtest.Client(t, cluster), verb, want, time.Now()))
	}
}
