package timeline

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
)

// A timeline's JSON can run to hundreds of megabytes, and encoding/json holds several copies of a text. These functions
// write and read an object with the key "Schemes" just as it would, but one scheme at a time.

const schemesKey = "Schemes"

// WriteJSON writes the object rest with the schemes added. rest must have at least one key, and
// none named "Schemes".
func WriteJSON(w io.Writer, rest any, schemes []Scheme) error {
	text, err := json.Marshal(rest)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w) // which keeps its first error for Flush
	_, _ = out.Write(text[:len(text)-1])
	before := `,"` + schemesKey + `":[`
	for i := range schemes {
		_, _ = out.WriteString(before)
		if err := json.NewEncoder(out).Encode(&schemes[i]); err != nil {
			return err
		}
		before = ","
	}
	if len(schemes) > 0 {
		_ = out.WriteByte(']')
	}
	_ = out.WriteByte('}')
	return out.Flush()
}

// JSONBytes returns how much WriteJSON writes.
func JSONBytes(rest any, schemes []Scheme) int {
	var count counter
	_ = WriteJSON(&count, rest, schemes) // the real write reports the same error
	return int(count)
}

// counter counts the bytes that it is given.
type counter int

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// ReadJSON returns the schemes of an object, and decodes its other keys into rest.
func ReadJSON(r io.Reader, rest any) (schemes []Scheme, err error) {
	in, others := json.NewDecoder(r), map[string]json.RawMessage{}
	err = readElements(in, '{', func() error {
		token, err := in.Token()
		key, _ := token.(string)
		if err != nil {
			return err
		}
		if key == schemesKey {
			return readElements(in, '[', func() error {
				schemes = append(schemes, Scheme{})
				return schemes[len(schemes)-1].read(in)
			})
		}
		var value json.RawMessage
		err = in.Decode(&value)
		others[key] = value
		return err
	})
	if err != nil {
		return nil, err
	}
	text, _ := json.Marshal(others) // each has been read as JSON
	return schemes, json.Unmarshal(text, rest)
}

// readElements calls read for each element of the next value, which must be an object or an array as open says.
func readElements(in *json.Decoder, open json.Delim, read func() error) error {
	if token, err := in.Token(); token != open {
		return errors.Join(err, errors.New("a timeline's JSON is malformed"))
	}
	for in.More() {
		if err := read(); err != nil {
			return err
		}
	}
	_, err := in.Token()
	return err
}

// read decodes a scheme. Neighbouring partitions share one string for the cut between
// them, which saves memory.
func (s *Scheme) read(in *json.Decoder) error {
	err := in.Decode(s)
	for i := 1; i < len(s.Begins); i++ {
		if before, cut := &s.Begins[i-1].Keys, s.Begins[i].Keys.Start; before.End == cut {
			before.End = cut
		}
	}
	return err
}
