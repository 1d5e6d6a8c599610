package parquettable

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
)

type stored struct {
	Meter   string   `parquet:"meter,dict"`
	Notes   []string `parquet:"notes,list"`
	Time    int64    `parquet:"time,timestamp(microsecond:local)"`
	Load    *float64 `parquet:"load"`
	Voltage float32  `parquet:"voltage"`
	Energy  [9]byte  `parquet:"energy,decimal(3:20)"`
	Pulses  uint32   `parquet:"pulses"`
}

func fileOf[Row any](t *testing.T, rows []Row) []byte {
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(700), parquet.PageBufferSize(512)); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func readAll(file []byte, zone *time.Location) (points []string, _ error) {
	table, err := Open(context.Background(), bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	rows, err := csvimport.NewTableReader(table, csvimport.Options{Fields: []string{"voltage", "load", "energy", "pulses"}, Zone: zone, Ignore: []string{"notes"}})
	for err == nil {
		var p client.Point
		var row int
		if p, row, err = rows.Next(); err == nil {
			points = append(points, fmt.Sprintf("%d %q %s %v", row, p.Meter, p.Time.UTC().Format(time.RFC3339Nano), p.Values))
		}
	}
	return points, err
}

func TestEachTypeGivesTheNumberThatWasMeant(t *testing.T) {
	rows := make([]stored, 2000)
	for i := range rows {
		rows[i] = stored{Meter: " 'null", Notes: []string{"a", "b"}, Time: 1.7e15 + int64(i), Voltage: 230.1, Pulses: math.MaxUint32}
	}
	rows[1999].Load = new(0.1 + math.SmallestNonzeroFloat32)
	copy(rows[1999].Energy[:], "\xff\xff\xff\xff\xff\xff\xff\xfb\x2e")
	file := fileOf(t, rows)
	points, err := readAll(file, time.FixedZone("", 3600))
	want := `2000 " 'null" 2023-11-14T21:13:20.001999Z [{voltage 230.1} {load 0.1} {energy -1.234} {pulses 4.294967295e+09}]`
	if !errors.Is(err, io.EOF) || len(points) != len(rows) || points[1999] != want || strings.Contains(points[0], "load") {
		t.Errorf("got %d points and %v, ending with %q", len(points), err, points[max(0, len(points)-1):])
	}
	if _, err := readAll(file, nil); !strings.Contains(err.Error(), "--tz") {
		t.Errorf("times with no zone gave %v", err)
	}
}

func TestADamagedFileNeverPassesForAWholeOne(t *testing.T) {
	rows := make([]stored, 50)
	for i := range rows {
		rows[i] = stored{Meter: "a", Time: 1.7e15 + int64(i), Voltage: float32(i)}
	}
	file := fileOf(t, rows)
	// Only the bodies of pages have checksums. Other damage may change values, but must neither crash nor pass for the end.
	inPage := bytes.Index(file, binary.LittleEndian.AppendUint32(nil, math.Float32bits(37)))
	for at := range len(file) - 8 - int(binary.LittleEndian.Uint32(file[len(file)-8:])) {
		damaged := bytes.Clone(file)
		damaged[at] ^= 0x10
		for _, bad := range [][]byte{damaged, file[:at]} {
			if got, err := readAll(bad, time.UTC); errors.Is(err, io.EOF) && (len(got) != len(rows) || at == inPage) {
				t.Fatalf("damage at byte %d gave %d rows and no error", at, len(got))
			}
		}
	}
}
