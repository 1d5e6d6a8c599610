package coldtest

import "github.com/veltra-grid/wattshed/internal/data/doubt"

// OpenDoubts implements backup.Group.
func (*Leader) OpenDoubts() doubt.Record { return doubt.Record{} }

// OwnDoubts implements cold.Group.
func (*Leader) OwnDoubts() doubt.Record { return doubt.Record{} }
