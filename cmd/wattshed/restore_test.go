package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func TestARestoreKeepsWhatTheSourcesRetentionWouldExpire(t *testing.T) {
	const day = 24 * time.Hour
	source := cluster.DefaultSettings()
	source.ColdURL, source.ColdRetention = "http://old/cold", 30*day
	for _, c := range []struct{ age, given, want time.Duration }{
		{age: 30*day + time.Hour, want: 30 * day}, // as in any running cluster
		{age: 40*day + time.Hour, want: 47 * day},
		{age: 40 * day, given: 20 * day, want: 20 * day},
	} {
		plan := &backup.Plan{Oldest: time.Now().Add(-c.age).UnixNano()}
		plan.Portrait = &cluster.Portrait{Settings: source}
		var said strings.Builder
		request, err := (&restoreFlags{stores: 3, coldURL: "http://new/cold", cold: c.given}).request(plan, &said)
		unasked := c.given == 0 && c.want != source.ColdRetention
		if err != nil || request.Settings.ColdRetention != c.want || strings.Contains(said.String(), "would expire") != unasked ||
			strings.Contains(said.String(), "expires now") != (c.given != 0) {
			t.Errorf("%+v gave %v and %v, and said %q", c, request.Settings.ColdRetention, err, &said)
		}
	}
}

func TestSettingsForOtherCommandsMisleadNeitherACheckNorARestore(t *testing.T) {
	dir := t.TempDir()
	source := localtest.Start(t, local.Config{Dir: dir, Stores: 1, Settings: []string{"--hot-retention=2d", "--cold-retention=100d"}})
	reading := client.Point{Meter: "a", Time: time.Now(), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, source).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)
	router, backup := source.RouterURLs()[0], source.Process(local.ColdStore).URL()+"/backups"
	t.Setenv("WATTSHED_URL", router)
	expect(t, "backup --to "+backup, "", 0, "The backup is whole")
	expect(t, "check-cold --deep --cold-url "+backup, "", 0, "The newest whole backup")
	expect(t, "check-cold --cold-url "+backup+" --url "+router, "", 1, "holds a backup")

	// A repeated restore succeeds only if it asks for the settings that the cluster has.
	target := localtest.Start(t, local.Config{Stores: 1, RestoreFrom: backup})
	file := tempFile(t, "hot-retention: 1d\ncold-retention: 30d\n")
	again := "restore --stores 1 --from " + backup + " --url " + target.RouterURLs()[0] + " --cold-url " + target.Process(local.ColdStore).URL() + "/wattshed"
	expect(t, again+" --config "+file, "", 0, "The source's cold retention holds", "The cluster is restored")
	expect(t, again+" --cold-retention 30d", "", 1, "other settings")

	source.Close()
	used, err := local.Start(t.Context(), local.Config{Dir: dir, Binary: localtest.Binary(t), RestoreFrom: backup})
	if err == nil {
		used.Close()
		t.Fatal("a folder with a cluster was resumed in the place of a restore")
	}
	localtest.Must(t, localtest.Contains(err.Error(), "nothing can be restored there"))
}

func TestUpDoesNotForgetARestoreThatHasNotFinished(t *testing.T) {
	source := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--late-window=3s"}})
	reading := client.Point{Meter: "a", Time: time.Now().Add(time.Second), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, source).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)
	store, dir := source.Process(local.ColdStore), t.TempDir()
	localtest.Eventually(t, func() error {
		manifests, _ := filepath.Glob(filepath.Join(store.Dir(), "wattshed/*/*/manifest-*"))
		return localtest.Contains(strings.Join(manifests, " "), "manifest-")
	})
	_, port, _ := strings.Cut(source.Process("r1").HTTP, ":")
	// Up starts its nodes from its own program, so it cannot run within the test's.
	up := exec.CommandContext(t.Context(), localtest.Binary(t), "up", "--stores=1", "--http=127.0.0.3:"+port, "--dir", dir, "--site=8", "--restore-from", store.URL()+"/wattshed")
	output, _ := up.CombinedOutput()
	localtest.Must(t, localtest.Contains(string(output), "at site 8"))

	empty, err := local.Start(t.Context(), local.Config{Dir: dir, Binary: localtest.Binary(t)})
	if err == nil {
		empty.Close()
		t.Fatal("an empty cluster was formed in the place of the restore")
	}
	localtest.Must(t, localtest.Contains(err.Error(), "unfinished restore"))
}

func TestNoBackupPrunesTheOneThatARestoreHasChosen(t *testing.T) {
	source := localtest.Start(t, local.Config{Stores: 1})
	router, vault := " --url "+source.RouterURLs()[0], source.Process(local.ColdStore).URL()+"/backups"
	_, began, _ := strings.Cut(expect(t, "backup --to "+vault+router, "", 0), "before ")
	time.Sleep(2 * time.Second)
	expect(t, "backup --to "+vault+router, "", 0)
	restore := func(settings ...string) (*local.Cluster, error) {
		settings = append(settings, "--as-of="+strings.TrimSuffix(began, ".\n"))
		return local.Start(t.Context(), local.Config{Dir: t.TempDir(), Binary: localtest.Binary(t), Stores: 1, RestoreFrom: vault, Settings: settings})
	}
	// It gets as far as asking the nodes to form.
	if target, err := restore("--cold-url=" + vault); err == nil {
		target.Close()
		t.Fatal("the source was taken as the new cluster's bucket")
	}
	time.Sleep(2 * time.Second)
	expect(t, "backup --keep 1ms --to "+vault+router, "", 0, "A loan keeps")
	target, err := restore()
	localtest.Must(t, err)
	target.Close()
	// A cluster that has groups already could never release a loan, so it is given none.
	loans := expect(t, "loans --from "+vault, "", 0)
	expect(t, "restore --stores 1 --cold-url "+vault+"2 --from "+vault+router, "", 1, "needs empty ones")
	expect(t, "loans --from "+vault, "", 0, loans)
}

func TestASecureClustersBackupCanBeRehearsed(t *testing.T) {
	source := localtest.Start(t, local.Config{Stores: 1, Secure: true})
	reading := client.Point{Meter: "a", Time: time.Now(), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, source).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)
	authority, backup := filepath.Join(source.CredentialsDir(), auth.AuthorityFile), source.Process(local.ColdStore).URL()+"/backups"
	t.Setenv("WATTSHED_TOKEN", source.ClientConfig().Token)
	expect(t, "backup --to "+backup+" --ca "+authority+" --url "+source.RouterURLs()[0], "", 0)
	key, err := auth.ReadSecret(source.CredentialsDir(), auth.ColdKeyFile)
	localtest.Must(t, err)
	for _, secure := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		drill, err := local.Start(ctx, local.Config{
			Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, Secure: secure, RestoreFrom: backup, SourceCA: authority, Environment: strings.Fields(key),
		})
		cancel()
		localtest.Must(t, err)
		drill.Close()
	}
}
