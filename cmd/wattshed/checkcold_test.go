package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestCheckColdFindsADamagedObject(t *testing.T) {
	c := localtest.Start(t, local.Config{
		Stores: 1, Settings: []string{"--late-window=3s", "--hot-retention=3s", "--cold-bucket=1s", "--keep-raw"},
	})
	store := c.Process(local.ColdStore)
	check := "check-cold --cold-url " + store.URL() + "/wattshed"
	expect(t, check, "", 0, "holds no cold data")
	reading := client.Point{Meter: "a", Time: time.Now().Add(time.Second), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, c).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)

	find := func(pattern string) []string {
		names, _ := filepath.Glob(filepath.Join(store.Dir(), "wattshed/*/*", pattern))
		return names
	}
	localtest.Eventually(t, func() error {
		out, _ := exec.Command(localtest.Binary(t), "check-cold", "--json", "--cold-url", store.URL()+"/wattshed").Output()
		return localtest.Contains(string(out), `"points":1,`)
	})
	expect(t, check+" --deep --json", "", 0, `"points":1,`)
	object := find("*.raw.*")[0]
	data, err := os.ReadFile(object)
	localtest.Must(t, err)
	data[0] ^= 1
	localtest.Must(t, os.WriteFile(object, data, 0o600))
	expect(t, check+" --deep", "", 1, "fails its checksum")
	localtest.Must(t, os.Remove(object))
	expect(t, check, "", 1, "is damaged", "restore")
}
