package jsonreading

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"
)

// convert gives each line, or the cause of its refusal.
func convert(text string) (outcomes []string, _ error) {
	causes := map[int]error{}
	c := Converter{MeterTag: "meter", Fields: []string{"load", "status", "current_L1"}, Unit: time.Millisecond}
	lines, err := c.Append(nil, []byte(text), func(reading int, cause error) { causes[reading] = cause })
	for line := range strings.Lines(string(lines)) {
		if cause := causes[len(outcomes)+1]; cause != nil {
			line = strings.TrimSpace(line) + cause.Error()
		}
		outcomes = append(outcomes, strings.TrimSuffix(line, "\n"))
	}
	return outcomes, err
}

func TestEachReadingBecomesALineOrIsRefusedByItself(t *testing.T) {
	const sound, soundLine = `{"meter":"z","time":1,"load":1}`, "_,meter=z load=1 1000000"
	for reading, want := range map[string]string{
		`{"meter":"a","time":1798761600001,"voltage":230.10,"load":-2e-3}`:    "_,meter=a voltage=230.10,load=-2e-3 1798761600001000000",
		`{"load":1, "gone":null, "time":"1798761600001", "meter":"007"}`:      "_,meter=007 load=1 1798761600001000000",
		`{"meter":541448800000000001,"time":1798761600001.25,"load":1}`:       "_,meter=541448800000000001 load=1 1798761600001250000",
		`{"meter":"a b,c=\u00e9","time":1.7987616E12,"l d":1}`:                `_,meter=a\ b\,c\=é l\ d=1 1798761600000000000`,
		`{"meter":"a","time":"2027-01-01T01:00:00.5+01:00","load":1}`:         "_,meter=a load=1 1798761600500000000",
		`{"meter":"a","time":1,"load":1,"status":"o k","fw":"1.2","on":true}`: `_,meter=a,status=o\ k,fw=1.2,on=true load=1 1000000`,
		`{"meter":"a","time":1,"note":"","at":{"x":1},"b":"\n","load":1}`:     `_,meter=a,note=?,at={"x":1},b=? load=1 1000000`,

		`{"meter":"a","time":1,"load":"1,5 kW"}`: errValue.Error(), `{"meter":"a","time":1,"load":"NaN"}`: errValue.Error(),
		`{"meter":"a","time":1,"status":true}`: errValue.Error(), `{"meter":"a","time":1,"current":"3"}`: errValue.Error(),
		`7`: errNoObject.Error(), `[` + sound + `]`: errNoObject.Error(),
		`{"time":1,"load":1}`: errMeter.Error(), `{"meter":"","time":1,"load":1}`: errMeter.Error(),
		`{"meter":"a","meter":"b","time":1,"load":1}`: errMeter.Error(), `{"meter":null,"time":1,"load":1}`: errMeter.Error(),
		`{"meter":"a\\","time":1,"load":1}`: errID.Error(), `{"meter":"a\n_,meter=b","time":1,"load":1}`: errID.Error(),
		"{\"meter\":\"M\xfc\",\"time\":1,\"load\":1}": errID.Error(), `{"meter":"\ud800","time":1,"load":1}`: errID.Error(),
		`{"meter":"a","load":1}`: errNoTime.Error(), `{"meter":"a","time":1,"time":2,"load":1}`: errNoTime.Error(),
		`{"meter":"a","time":1798761600001000000,"load":1}`: errTime.Error(), `{"meter":"a","time":1.0000001,"load":1}`: errTime.Error(),
		`{"meter":"a","time":1e999999,"load":1}`: errTime.Error(), `{"meter":"a","time":"2027-01-01 01:00","load":1}`: errTime.Error(),
		`{"meter":"a","time":1,"load":"1"}`: errValue.Error(), `{"meter":"a","time":1,"load":{"L1":1}}`: errValue.Error(),
		`{"meter":"a","time":1,"a\nb":1}`: errName.Error(), `{"meter":"a","time":1,"load":null}`: errNoValue.Error(),
	} {
		got, err := convert("\ufeff[" + sound + "," + reading + "]\r\n" + sound)
		if err != nil || strings.Join(got, "|") != soundLine+"|"+want+"|"+soundLine {
			t.Errorf("%s gave %q, %v; want %s", reading, got, err, want)
		}
	}
}

func TestWhatIsNotWholeJSONFails(t *testing.T) {
	for _, text := range []string{"junk", `{"meter":"a"`, `[{"meter":"a","time":1,"load":1}`, `[{"load":NaN}]`, `]`, `[{},]`, "r,meter=a load=1 1"} {
		if got, err := convert(text); err == nil {
			t.Errorf("%s gave %q", text, got)
		}
	}
}

func FuzzThereIsOneLineForEachReading(f *testing.F) {
	f.Add([]byte(`[{"meter":"a\n","time":1,"load":1},3] {"meter":1,"time":"1e3","x":2}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		c := Converter{MeterTag: "meter", Unit: time.Second}
		lines, err := c.Append(nil, text, func(int, error) {})
		if got, want := bytes.Count(lines, []byte("\n")), len(c.Split(text)); err == nil && got != want {
			t.Errorf("%d readings gave %d lines", want, got)
		}
	})
}

// sameBothWays reports whether the text is a usual one.
func sameBothWays(t *testing.T, text []byte, unit time.Duration) bool {
	c := Converter{MeterTag: "the meter", Unit: unit}
	got, usual := c.appendUsual(nil, text)
	if !usual {
		return false
	}
	want, err := c.appendAny(nil, text, func(_ int, cause error) { t.Errorf("%q is usual, but %v", text, cause) })
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("%q gives %q, and the decoder %q, %v", text, got, want, err)
	}
	return true
}

const usualText = `[{"meter":"a/1","time":9223372036854,"v":-0.50,"w":null} ,{"x":0,"time":"2027-01-01T00:00:00Z","meter":70}]` + "\n" + `{"meter":"b","time":1.5,"y":10}`

func TestAnyChangeToAUsualTextIsJudgedAsByTheDecoder(t *testing.T) {
	const others = "\x00\x0b\t \"\\,:{}[]-+.019eEnm=\x7f\xc3"
	for _, unit := range []time.Duration{time.Nanosecond, time.Millisecond, time.Minute} {
		if usual := sameBothWays(t, []byte(usualText), unit); usual != (unit == time.Millisecond) {
			t.Errorf("in units of %v, the text is usual: %v", unit, usual)
		}
		for _, text := range []string{usualText, strings.NewReplacer("9223372036854", "12", "1.5", "3").Replace(usualText)} {
			for at := range len(text) {
				sameBothWays(t, []byte(text[:at]), unit)
				sameBothWays(t, []byte(text[:at]+text[at+1:]), unit)
				for i := range len(others) {
					sameBothWays(t, []byte(text[:at]+others[i:i+1]+text[at:]), unit)
					sameBothWays(t, []byte(text[:at]+others[i:i+1]+text[at+1:]), unit)
				}
			}
		}
	}
}

func TestAConverterFollowsAChangeOfItsSettings(t *testing.T) {
	var c Converter
	for _, want := range []struct {
		tag  string
		unit time.Duration
		line string
	}{{"a", time.Second, "_,a=m v=1 5000000000\n"}, {"a", time.Microsecond, "_,a=m v=1 5000\n"}, {"b", time.Microsecond, "_,b=m v=1 5000\n"}} {
		c.MeterTag, c.Unit = want.tag, want.unit
		if line, err := c.Append(nil, []byte(`{"meter":"m","time":5,"v":1}`), nil); string(line) != want.line {
			t.Errorf("%+v gives %q: %v", want, line, err)
		}
	}
}

func FuzzAUsualTextIsJudgedAsByTheDecoder(f *testing.F) {
	f.Add([]byte(usualText))
	f.Fuzz(func(t *testing.T, text []byte) { sameBothWays(t, text, time.Millisecond) })
}

func BenchmarkAppend(b *testing.B) {
	const readings = 5000
	for name, format := range map[string]string{
		"milliseconds": `{"meter":"north/f12/m%05d","time":17987616%05[1]d,"voltage":230.1,"load":1.25,"temperature":21.5}` + "\n",
		"RFC 3339":     `{"meter": "north/f12/m%05d", "time": "2027-01-01T00:00:00.%[1]dZ", "voltage": 230.1, "load": 1.25, "temperature": 21.5}` + "\n",
	} {
		b.Run(name, func(b *testing.B) {
			var text, lines []byte
			for i := range readings {
				text = fmt.Appendf(text, format, i)
			}
			c := Converter{MeterTag: "meter", Unit: time.Millisecond}
			for b.Loop() {
				lines, _ = c.Append(lines[:0], text, func(_ int, cause error) { b.Fatal(cause) })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*readings), "ns/reading")
		})
	}
}
