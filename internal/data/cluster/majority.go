package cluster

// Majority reports whether counts holds for most of the voters and, during a joint change of membership, for most of
// the outgoing voters too.
func Majority(voters, outgoing []uint64, counts func(replica uint64) bool) bool {
	most := func(ids []uint64) bool {
		n := 0
		for _, id := range ids {
			if counts(id) {
				n++
			}
		}
		return 2*n > len(ids)
	}
	return most(voters) && (len(outgoing) == 0 || most(outgoing))
}
