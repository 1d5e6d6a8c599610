package timeline

import "slices"

// MetersIn returns those of some sorted meters that any of the partitions has.
func MetersIn(partitions []*Partition, meters []string) (own []string) {
	// opened counts the partitions that begin at each meter, less those that end there.
	opened := make([]int32, len(meters)+1)
	for _, p := range partitions {
		first, _ := slices.BinarySearch(meters, p.Keys.Start)
		end := len(meters)
		if p.Keys.End != "" {
			end, _ = slices.BinarySearch(meters, p.Keys.End)
		}
		opened[first]++
		opened[end]--
	}
	var open int32
	for i, meter := range meters {
		if open += opened[i]; open > 0 {
			own = append(own, meter)
		}
	}
	return own
}
