package scenarios_test

import (
	"bytes"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestARestoreNeedsALoanOrConsentAndLoansCanBeListedAndReleased(t *testing.T) {
	own, backups := newSwitchedStore(t), newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+own.url)...)
	r.write(spread(time.Now()))
	own.awaitMore(1)
	r.command("backup", "--to", backups.url)
	restore := func(settings ...string) (*rig, string) {
		var said bytes.Buffer
		target := &rig{T: t, acked: r.acked, config: local.Config{Dir: t.TempDir(), Stores: 1, RestoreFrom: backups.url, Said: &said, Settings: settings}}
		target.resume()
		return target, said.String()
	}
	loans := func(args ...string) string {
		out, _ := exec.Command(localtest.Binary(t), append([]string{"loans", "--from", backups.url}, args...)...).CombinedOutput()
		return string(out)
	}

	backups.full.Store(true)
	refused, err := local.Start(t.Context(), local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, RestoreFrom: backups.url})
	if err == nil {
		refused.Close()
		t.Fatal("a source that takes no loan was restored without consent")
	}
	r.must(localtest.Contains(err.Error(), "takes no loan", "--without-loan"))
	target, said := restore("--without-loan")
	r.must(localtest.Contains(said, "All is copied"))
	target.checkReadings()
	target.Close()
	backups.full.Store(false)

	// This drill cannot copy the cold segments, and is thrown away.
	slow := newSwitchedStore(t)
	slow.refused.Store(new(".sum."))
	target, said = restore("--cold-url=" + slow.url)
	id := regexp.MustCompile(`--abandon (\S+)`).FindStringSubmatch(said)
	if id == nil {
		t.Fatalf("restore said: %s", said)
	}
	r.must(localtest.Contains(loans("--release", id[1], "--url", target.RouterURLs()[0]), "has not copied all", "--abandon "+id[1]))
	r.must(localtest.Contains(loans("--release", id[1], "--url", r.RouterURLs()[0]), "is another"))
	target.Close()
	r.must(localtest.Contains(loans(), id[1]))
	r.must(localtest.Contains(r.command("backup", "--to", backups.url), "--abandon "+id[1]))
	r.must(localtest.Contains(loans("--release", "unknown"), "no loan to"))
	r.must(localtest.Contains(loans("--abandon", id[1]), "has no loans"))

	target, _ = restore()
	backups.await("the restored cluster has released its loans", func() bool { return len(backups.objects("/loan-")) == 0 })
	target.checkReadings()
}
