package catalog

import "slices"

// A request to put an object may arrive at any later time, even after its sender has died. It could then bring back values that a
// delete has erased. So an intent names the files that it may upload. If it ends with no word that all its requests were answered,
// the catalog keeps those names until a leader has closed them to such requests.

// Upload is a file that an intent may put into the bucket.
type Upload struct {
	// Until and Suffix complete its name, which begins with the intent's stamp.
	Until  int64  `json:"until"`
	Suffix string `json:"suffix"`
	// Bytes is its size if several of its objects may be sent at once. It is 0 if each is sent only once the one before is stored.
	Bytes int64 `json:"bytes,omitempty"`
}

// Unsettled is an intent that has fallen, and whose uploads may still arrive.
type Unsettled struct {
	Task Task `json:"task"`
	Stamp
	Uploads []Upload `json:"uploads"`
}

// Unsettles reports whether the intent that was made at a revision has fallen, and is not settled yet.
func (c *Catalog) Unsettles(revision uint64) bool {
	return slices.ContainsFunc(c.Unsettled, func(u Unsettled) bool { return u.Revision == revision })
}

// MayStillUpload reports whether an object with points may yet arrive under an intent up to some revision.
func (c *Catalog) MayStillUpload(upTo uint64) bool {
	return slices.ContainsFunc(c.Unsettled, func(u Unsettled) bool { return u.Revision <= upTo }) ||
		slices.ContainsFunc(c.Intents, func(in Intent) bool { return in.Revision <= upTo && len(in.Uploads) > 0 })
}

// end lets a task's intent fall. It must come before the edit is signed, since the intent is of the last writer.
func (c *Catalog) end(task Task) {
	if in := c.Intent(task); in != nil && len(in.Uploads) > 0 {
		c.Unsettled = append(slices.Clip(c.Unsettled), Unsettled{task, Stamp{in.Revision, c.Stamp().Writer}, in.Uploads})
	}
	c.Intents = slices.DeleteFunc(slices.Clone(c.Intents), func(in Intent) bool { return in.Task == task })
}

func (c *Catalog) endAll() {
	for _, in := range c.Intents {
		c.end(in.Task)
	}
	c.Intents = nil
}

// settle takes a leader's word that no request under the intent of a revision can do harm any more.
func (c *Catalog) settle(revision uint64) {
	if i := slices.IndexFunc(c.Intents, func(in Intent) bool { return in.Revision == revision }); i >= 0 {
		c.Intents = slices.Clone(c.Intents)
		c.Intents[i].Uploads = nil
	}
	if c.Unsettles(revision) {
		c.Unsettled = slices.DeleteFunc(slices.Clone(c.Unsettled), func(u Unsettled) bool { return u.Revision == revision })
		c.Edition = c.Revision // Its objects are dead only now.
	}
}
