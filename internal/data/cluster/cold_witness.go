package cluster

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const coldWitnessPrefix = "cold store #"

// ColdWitness returns the name by which the cold store stands among a group's Witnesses, or "" if it cannot be one. The name changes
// with the URL and the site, since a bucket that was copied may lack the last records, and must count as a new witness.
func (v *View) ColdWitness(site uint64) string {
	if v.Settings.ColdURL == "" || v.Bucket != BucketMarked {
		return ""
	}
	return fmt.Sprintf("%s%016x", coldWitnessPrefix, xxhash.Sum64String(v.Settings.ColdURL)^site)
}

// IsColdWitness reports whether a witness is a cold store, and no node.
func IsColdWitness(name string) bool { return strings.HasPrefix(name, coldWitnessPrefix) }
