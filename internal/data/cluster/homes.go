package cluster

import "slices"

// Homes are the sites that an operator has made a bucket's home, in order. Site 0 comes before them all.
type Homes []uint64

// Last returns the present home.
func (h Homes) Last() uint64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1]
}

// After returns the other homes to which the cluster has moved since it was at a site, or none if that site was never a home. What they
// have put into the bucket is the cluster's own, and no drill's.
func (h Homes) After(site uint64) Homes {
	if site != 0 {
		i := slices.Index(h, site)
		if i < 0 {
			return nil
		}
		h = h[i+1:]
	}
	return slices.DeleteFunc(slices.Clone(h), func(home uint64) bool { return home == site })
}

// LaterHomes returns the homes at which the cluster has gone on after this history's last.
func (r *Record) LaterHomes(homes Homes) Homes {
	site := r.Site
	for _, left := range slices.Backward(r.Left) {
		if site != 0 && !slices.Contains(homes, site) {
			site = left.Site
		}
	}
	return homes.After(site)
}
