package faults

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

// A run's own hot retention is too short for blocks to merge. These multiples of the late window merge 3, 4 and 5 of
// them, and a store takes its spans from the retention when it starts.
var longRetentions = []time.Duration{21, 27, 34}

// retentionRunWindows is the length, in late windows, of a run that has time for merges, and for going cold afterwards.
const retentionRunWindows = 15

const longestLead = 8 * time.Second

// changeRetention sets the next hot retention, which stays, and kills the stores. After the long ones comes the
// run's own again, which is the least that the checks go by.
func (b *breaker) changeRetention() string {
	s := b.Load.Settings
	hot := s.HotRetention
	if turn := b.retentions % (len(longRetentions) + 1); turn < len(longRetentions) {
		hot = max(hot, longRetentions[turn]*s.LateWindow)
	}
	b.fault.Lengthened = hot > s.ColdRetention
	if b.changeSettings(api.SettingsChange{HotRetention: &hot, ColdRetention: new(max(hot, s.ColdRetention)), AllowLoss: true}) != nil {
		return missed
	}
	b.retentions++
	return fmt.Sprintf("to %v with %d merged blocks on disk, and kill %s", hot, b.mergedBlocks(), b.kill(b.cluster.WithRole(cluster.Store)...))
}

// changeLead sets a lead that stays, and kills some nodes before they may have heard of it.
func (b *breaker) changeLead() string {
	lead := longestLead - time.Duration(6-b.random.IntN(7))*time.Second
	b.fault.Lead = lead
	if b.changeSettings(api.SettingsChange{Lead: &lead, MaxFuture: &b.Load.Settings.MaxFuture}) != nil {
		// A change that got no answer may have been made or not.
		b.fault.Lead = longestLead
		return missed
	}
	return fmt.Sprintf("to %v, and kill %s", lead, b.kill(b.some(3)...))
}

func (b *breaker) changeSettings(change api.SettingsChange) error {
	return b.manage(http.MethodPatch, "/v1/settings", change, nil)
}

// manage makes an operator's call.
func (b *breaker) manage(method, path string, in, out any) error {
	config := b.cluster.ClientConfig()
	config.RetryFor = handoverWait
	control, err := client.New(config)
	if err != nil {
		return err
	}
	defer control.Close()
	return control.Call(context.Background(), method, path, in, out)
}

// mergedBlocks counts the files that span more than one seal.
func (b *breaker) mergedBlocks() (count int) {
	for _, p := range b.cluster.WithRole(cluster.Store) {
		names, _ := filepath.Glob(filepath.Join(p.Dir(), "groups", "*", "block-*"))
		for _, name := range names {
			var from, to int64
			if n, _ := fmt.Sscanf(filepath.Base(name), "block-%d-%d.", &from, &to); n == 2 && to-from > int64(b.Load.Settings.LateWindow/2) {
				count++
			}
		}
	}
	return count
}
