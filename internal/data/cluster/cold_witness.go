package cluster

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const coldWitnessPrefix = "cold store #"

// ColdWitness returns the name by which the cold store stands among a group's Witnesses, or "" if it cannot be one. The name changes
// with the URL and the site, since a bucket that was copied may lack the last records, and must count as a new witness.
func (v *View) ColdWitness(site uint64) string { return v.coldWitnessAt(v.Settings.ColdURL, site) }

// FormerColdWitness returns the name that it had before its last move, or "".
func (v *View) FormerColdWitness(site uint64) string { return v.coldWitnessAt(v.FormerColdURL, site) }

func (v *View) coldWitnessAt(url string, site uint64) string {
	if url == "" || v.Bucket != BucketMarked {
		return ""
	}
	return fmt.Sprintf("%s%016x", coldWitnessPrefix, xxhash.Sum64String(url)^site)
}

// HasColdKey reports whether a node has the cold store's key, as only stores do.
func (v *View) HasColdKey(node string) bool {
	n := v.Node(node)
	return n != nil && n.Has(Store)
}

// IsColdWitness reports whether a witness is a cold store, and no node.
func IsColdWitness(name string) bool { return strings.HasPrefix(name, coldWitnessPrefix) }

// FenceNotes returns the name of the cold store that must have a note of a fence before that stands alone, or "" if none must.
// With one replica every fence stands alone, and a store that starts needs no proof.
func (v *View) FenceNotes(site uint64) string {
	if v.Format < FormatBucketWitness || v.Settings.Replicas == 1 {
		return ""
	}
	return v.ColdWitness(site)
}

// ColdStoreFailsWith reports whether the cold store is known to run on a node's machine, or in its zone.
func (v *View) ColdStoreFailsWith(n *Node) bool {
	address, err := url.Parse(v.Settings.ColdURL)
	return err == nil && slices.ContainsFunc(v.Nodes, func(other Node) bool {
		hostsIt := (&url.URL{Host: other.Addr}).Hostname() == address.Hostname()
		return hostsIt && (other.Name == n.Name || n.Zone != "" && other.Zone == n.Zone)
	})
}
