package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const version = 5

// Cell is one field of a row: Value in a point, and the rest in a summary.
type Cell struct {
	Value         float64 `json:",omitempty"`
	Count         int     `json:",omitempty"`
	Min, Max, Sum float64 `json:",omitempty"`
}

// UnmarshalJSON takes a number or an object.
func (c *Cell) UnmarshalJSON(text []byte) error {
	if text[0] != '{' {
		return json.Unmarshal(text, &c.Value)
	}
	type plain Cell
	return json.Unmarshal(text, (*plain)(c))
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	r.Version = version
	packer := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packer).Encode(r), packer.Close(), file.Close())
}

// Open reads a record that Save wrote.
func Open(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	r := new(Record)
	if err := json.NewDecoder(unpacker).Decode(r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != version {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, r.Version, version)
	}
	return r, nil
}
