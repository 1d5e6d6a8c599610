package column

import (
	"bytes"
	"testing"
)

func TestALoneRowHasTheBitsOfTheGeneralCode(t *testing.T) {
	var c Codec
	for shift := range 58 {
		for scale, n := range []int64{1<<shift - 1, 1 << shift, -1 << shift, -1<<shift - 1} {
			one := Scaled{[]int64{n}, scale}
			c.writeTimes(nil, []int64{7})
			for range 3 {
				c.writer.flag(true)
				c.writer.bits(uint64(scale), plainScaleBits)
				c.writeWalk(one.Integers)
			}
			want := c.writer.end()
			if got := c.AppendPoints(nil, &Points{Times: []int64{7}, Columns: []Scaled{one, one, one}}); !bytes.Equal(got, want) {
				t.Fatalf("%d is written as %x, and should be %x", n, got, want)
			}
			c.Begin(nil, want, 7)
			for range 3 {
				var read Scaled
				if c.ReadColumn(&read); read.Integers[0] != n || read.Scale != scale {
					t.Fatalf("%v is read as %v", one, read)
				}
			}
			if err := c.Verdict(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
