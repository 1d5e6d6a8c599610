package clients

import (
	"fmt"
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
