package column

import (
	"encoding/binary"
	"math"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/bench/fleet"
)

// A rival codes a page's worth of lists of residuals. They all get the same lists.
type rival struct {
	name   string
	encode func(lists [][]int64) []byte
	decode func(data []byte, lists [][]int64)
}

func riceRival() rival {
	c := new(Codec)
	var out []byte
	return rival{"rice", func(lists [][]int64) []byte {
		c.writer.begin(out[:0])
		for _, list := range lists {
			c.writeResiduals(list)
		}
		out = c.writer.end()
		return out
	}, func(data []byte, lists [][]int64) {
		c.reader.begin(data)
		for _, list := range lists {
			c.readResiduals(list, 0)
		}
	}}
}

func packRival(run int) rival {
	c := new(Codec)
	var out []byte
	return rival{"pack" + strconv.Itoa(run), func(lists [][]int64) []byte {
		c.writer.begin(out[:0])
		for _, list := range lists {
			for part := range slices.Chunk(list, run) {
				var all uint64
				for i, n := range part {
					c.codes[i] = zigzag(n)
					all |= zigzag(n)
				}
				c.writer.count(uint(bits.Len64(all)), 4)
				c.writer.fixed(c.codes[:len(part)], uint(bits.Len64(all)))
			}
		}
		out = c.writer.end()
		return out
	}, func(data []byte, lists [][]int64) {
		r := &c.reader
		r.begin(data)
		for _, list := range lists {
			for part := range slices.Chunk(list, run) {
				width := r.count(4, wordBits)
				at, low := r.at, mask(width)
				for i := range part {
					part[i], at = unzigzag(load(r.in, at)&low), at+width
				}
				r.at = at
			}
		}
	}}
}

// byteRival writes each field's residuals as varints, and compresses each field's bytes of the page together.
func byteRival(name string, pack func([]byte) []byte, unpack func([]byte) []byte) rival {
	var out, plain []byte
	return rival{name, func(lists [][]int64) []byte {
		out = out[:0]
		for field := range 3 {
			plain = plain[:0]
			for i := field; i < len(lists); i += 3 {
				for _, n := range lists[i] {
					plain = binary.AppendVarint(plain, n)
				}
			}
			packed := pack(plain)
			out = append(binary.LittleEndian.AppendUint16(out, uint16(len(packed))), packed...)
		}
		return out
	}, func(data []byte, lists [][]int64) {
		for field := range 3 {
			size := int(binary.LittleEndian.Uint16(data))
			plain := unpack(data[2:][:size])
			data = data[2+size:]
			for i := field; i < len(lists); i += 3 {
				for j := range lists[i] {
					n, size := binary.Varint(plain)
					lists[i][j], plain = n, plain[size:]
				}
			}
		}
	}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func rivals() []rival {
	var buffer []byte
	encoder, decoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))), must(zstd.NewReader(nil))
	ans, huffman, table := new(fse.Scratch), &huff0.Scratch{Reuse: huff0.ReusePolicyNone}, new(huff0.Scratch)
	return []rival{
		riceRival(), packRival(8), packRival(32),
		byteRival("zstd", func(p []byte) []byte { buffer = encoder.EncodeAll(p, buffer[:0]); return buffer },
			func(p []byte) []byte { buffer = must(decoder.DecodeAll(p, buffer[:0])); return buffer }),
		byteRival("ans", func(p []byte) []byte { ans.Out = ans.Out[:0]; return must(fse.Compress(p, ans)) },
			func(p []byte) []byte { return must(fse.Decompress(slices.Clone(p), ans)) }),
		byteRival("huffman", func(p []byte) []byte { out, _, err := huff0.Compress1X(p, huffman); return must(out, err) },
			func(p []byte) []byte {
				s, rest, err := huff0.ReadTable(p, table)
				return must(must(s, err).Decompress1X(rest))
			}),
	}
}

func fleetWalks() (walks [3][]int64) {
	config := fleet.Defaults()
	config.Meters, config.LateShare, config.Start, config.Duration = 100, 0, time.Unix(1_800_000_000, 0), 4800*15*time.Second
	roster := must(fleet.New(config)).Roster(fleet.Whole, 1)
	for i := range roster.Len() {
		for report := range roster.Meter(i).Reports(0, math.MaxInt64) {
			for field, n := range report.Scaled() {
				walks[field] = append(walks[field], int64(n))
			}
		}
	}
	return walks
}

// recordedWalks reads voltage in 0.1 V, load in 2 W and temperature in 0.1 degrees from two public recordings.
func recordedWalks(dir string) (walks [3][]int64) {
	read := func(file, separator string, column int, scale float64) (walk []int64) {
		for _, line := range strings.Split(strings.TrimSpace(string(must(os.ReadFile(dir+"/"+file)))), "\n")[1:] {
			walk = append(walk, int64(math.Round(must(strconv.ParseFloat(strings.Split(line, separator)[column], 64))*scale)))
		}
		return walk
	}
	const home = "uci-household-2006-12.txt"
	return [3][]int64{read(home, ";", 4, 10), read(home, ";", 2, 500), slices.Repeat(read("occupancy-temperature-2015-02.csv", ",", 2, 10), 5)}
}

func BenchmarkRivals(b *testing.B) {
	sources := map[string][3][]int64{"fleet": fleetWalks()}
	if dir := os.Getenv("RECORDINGS"); dir != "" {
		sources["recorded"] = recordedWalks(dir)
	}
	const pageRows = 4800
	for name, walks := range sources {
		for _, rows := range []int{20, 240} {
			var pages [][][]int64
			for start := 0; start+pageRows < len(walks[0]); start += pageRows {
				var page [][]int64
				for at := start; at < start+pageRows; at += rows {
					for _, walk := range walks {
						steps := make([]int64, rows-1)
						for i := range steps {
							steps[i] = walk[at+i+1] - walk[at+i]
						}
						page = append(page, steps)
					}
				}
				pages = append(pages, page)
			}
			for _, r := range rivals() {
				b.Run(name+"/"+strconv.Itoa(rows)+"/"+r.name, func(b *testing.B) { race(b, r, pages, len(pages)*pageRows/rows*(rows-1)) })
			}
		}
	}
}

// race reports the best pass, since other work on the machine only adds time.
func race(b *testing.B, r rival, pages [][][]int64, points int) {
	var decoded [][]int64
	for _, list := range pages[0] {
		decoded = append(decoded, slices.Clone(list))
	}
	bestEncode, bestDecode, size := time.Hour, time.Hour, 0
	for b.Loop() {
		var encode, decode time.Duration
		size = 0
		for _, page := range pages {
			start := time.Now()
			data := r.encode(page)
			middle := time.Now()
			r.decode(data, decoded)
			encode, decode, size = encode+middle.Sub(start), decode+time.Since(middle), size+len(data)
			if !slices.EqualFunc(page, decoded, slices.Equal) {
				b.Fatal("the lists changed")
			}
		}
		bestEncode, bestDecode = min(bestEncode, encode), min(bestDecode, decode)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(8*float64(size)/float64(points), "bits")
	b.ReportMetric(float64(bestEncode)/float64(points), "encode-ns")
	b.ReportMetric(float64(bestDecode)/float64(points), "decode-ns")
}
