package point

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Quantity is what a field measures, as far as energy goes.
type Quantity uint8

// The quantities. The zero Quantity is that of a field that has not been declared.
const (
	// Power holds from a reading until the next one, and PowerEnd back to the one before.
	Power Quantity = iota + 1
	PowerEnd
	// Register is a total that only rises.
	Register
	// Energy is that of the interval which a reading begins, and EnergyEnd that of the one which it ends.
	Energy
	EnergyEnd
	// Net is a total that may rise or fall, and Counter one that starts again.
	Net
	Counter
)

var quantityNames = []string{
	Power: "power", PowerEnd: "power_end", Register: "register", Energy: "energy", EnergyEnd: "energy_end", Net: "net", Counter: "counter",
}

// IsPower reports whether energy is a reading times the time for which it holds.
func (q Quantity) IsPower() bool { return q == Power || q == PowerEnd }

// IsInterval reports whether each reading is an energy of its own.
func (q Quantity) IsInterval() bool { return q == Energy || q == EnergyEnd }

// IsTotal reports whether energy is the step from one reading to the next.
func (q Quantity) IsTotal() bool { return q == Register || q == Net || q == Counter }

// IsNew reports whether programs before cluster format 5 do not know the quantity.
func (q Quantity) IsNew() bool { return q > Register }

// FieldKind says how energy follows from a field's readings.
type FieldKind struct {
	Quantity Quantity
	// A total's step may be as large as Slack plus Rate for each hour. A Register wraps around at Modulus, unless that is 0.
	Rate, Slack, Modulus float64
}

// String spells the kind as ParseFieldKind takes it.
func (k FieldKind) String() string {
	number := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	text := quantityNames[k.Quantity]
	if k.Quantity.IsTotal() {
		text += ":rate=" + number(k.Rate) + ",slack=" + number(k.Slack)
	}
	if k.Modulus != 0 {
		text += ",modulus=" + number(k.Modulus)
	}
	return text
}

// ParseFieldKind reads the name of a quantity, and for a total any of its options, as in register:rate=100,slack=1,modulus=100000.
func ParseFieldKind(text string) (FieldKind, error) {
	const defaultRate, defaultSlack, limit = 100, 1, 1e20
	name, options, hasOptions := strings.Cut(text, ":")
	k := FieldKind{Quantity: Quantity(max(0, slices.Index(quantityNames, name)))}
	switch {
	case k.Quantity == 0 || !k.Quantity.IsTotal() && hasOptions:
		return FieldKind{}, fmt.Errorf("the kind %q must be power, power_end, energy, energy_end, register[:rate=R,slack=S,modulus=M], "+
			"net[:rate=R,slack=S] or counter[:rate=R,slack=S]", text)
	case k.Quantity.IsTotal():
		k.Rate, k.Slack = defaultRate, defaultSlack
	}
	if !hasOptions {
		return k, nil
	}
	unset := map[string]*float64{"rate": &k.Rate, "slack": &k.Slack, "modulus": &k.Modulus}
	for option := range strings.SplitSeq(options, ",") {
		key, value, _ := strings.Cut(option, "=")
		n, err := strconv.ParseFloat(value, 64)
		if unset[key] == nil || err != nil || math.Signbit(n) || math.IsNaN(n) || n > limit {
			return FieldKind{}, fmt.Errorf("in the kind %q, %q must set one of rate, slack and modulus, once, to a number from 0 to %g", text, option, limit)
		}
		*unset[key] = n
		delete(unset, key)
	}
	if unset["modulus"] == nil && k.Quantity != Register {
		return FieldKind{}, fmt.Errorf("the kind %q cannot have a modulus, since only a register wraps", text)
	}
	if unset["modulus"] == nil && k.Modulus <= 2*k.Slack {
		return FieldKind{}, fmt.Errorf("in the kind %q, the modulus must be over twice the slack", text)
	}
	return k, nil
}

// MarshalText implements encoding.TextMarshaler.
func (k FieldKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *FieldKind) UnmarshalText(text []byte) (err error) {
	*k, err = ParseFieldKind(string(text))
	return err
}

// Reading is one field's value at a time.
type Reading struct {
	Time  int64
	Value Value
}

// Flow is what a summary keeps of a field that has a kind. With the Flows of its neighbours it gives the same energy as the readings
// would. The zero Flow is that of a summary that was made before the kind was declared.
type Flow struct {
	// Ends has the first and the last reading, and of a total the first two and the last two. They are in order of time, and none is
	// there twice, so only the first Known count.
	Ends  [4]Reading
	Known int
	// Quantity is that of the kind by which it was made. It is 0 in a bare Flow, which was made by the field's first kind, before
	// cluster format 5.
	Quantity Quantity
	// Gain and Loss are the parts above and below zero of what the readings add, but for the first, and for a total's second.
	// A power adds its value times seconds.
	Gain, Loss Value
	// Breaks counts those of a total's later steps that are not plain. A row ends before such a step if it can.
	Breaks int64
	// Unless the Flow is bare, none of those steps is larger than Largest, or takes less than ShortestGap nanoseconds. The total had
	// stood at its last value for Still.
	Largest            Value
	ShortestGap, Still int64
}

// Last returns the last of the Ends.
func (f *Flow) Last() *Reading { return &f.Ends[max(0, f.Known-1)] }
