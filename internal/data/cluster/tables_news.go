package cluster

// TablesNews tells control of versions of the labels and the exchanges.
type TablesNews struct {
	Tables
	// Manifest is set if only a manifest shows them, which may be a drill's. It has the Slot and the Revision of that one's portrait.
	Manifest *Portrait `json:",omitempty"`
}
