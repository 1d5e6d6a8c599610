package cluster

// fixedBytes is what a store's program, its heap and the fresh points take, however few meters there are.
const fixedBytes = 128 << 20

// MeterMemory returns the memory of which a store's meters may take a share, or 0 if that is not known.
func (u *Usage) MeterMemory() int64 { return u.MemoryLimit - min(fixedBytes, u.MemoryLimit/3) }
