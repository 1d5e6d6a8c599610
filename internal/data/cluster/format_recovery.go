package cluster

// FormatUnchecked has version 6 of a node's report, and a group's record of the disks that it was mended from.
const FormatUnchecked Format = 6

// FormatVolumes has the requests by which a member of control gets a volume of folded schemes back.
const FormatVolumes Format = 6
