package rpc

// Purpose sorts a node's traffic, so that its metrics show what fills its link.
type Purpose uint8

// The purposes. An answer has that of its question.
const (
	ForLogs Purpose = iota // entries, their acknowledgments, heartbeats and votes
	ForFiles
	ForWrites
	ForReads
	ForOther
	Purposes
)

func (p Purpose) String() string {
	return [Purposes]string{"logs", "files", "writes", "reads", "other"}[p]
}

// Purpose returns what the kind's messages are for.
func (k Kind) Purpose() Purpose {
	switch k {
	case KindRaft:
		return ForLogs
	case KindFile, KindImage, KindState, KindHolding:
		return ForFiles
	case KindWrite, KindRelayed, KindDetour:
		return ForWrites
	case KindQuery, KindNarrowQuery, KindReadDetour:
		return ForReads
	}
	return ForOther
}
