// Importcost prints a fleet's history as CSV, for run.py beside it.
//
//	go run ./tools/importcost -meters 1000 -days 365 -order time >year.csv
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

// meter has its last readings, in tenths of a volt, watts and tenths of a degree.
type meter struct {
	id                         string
	voltage, load, temperature int64
}

func main() {
	meters := flag.Int("meters", 1000, "how many meters report")
	first := flag.Int("first", 0, "the number of the first meter")
	days := flag.Int("days", 365, "for how many days")
	ago := flag.Int("ago", 10, "how many days before today the history ends")
	interval := flag.Duration("interval", 15*time.Minute, "between a meter's readings")
	order := flag.String("order", "time", "sort the rows by `time` or by meter")
	flag.Parse()

	end := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -*ago)
	var times []string
	for t := end.AddDate(0, 0, -*days); t.Before(end); t = t.Add(*interval) {
		times = append(times, t.Format(","+time.RFC3339))
	}
	fleet := make([]meter, *meters)
	for i := range fleet {
		fleet[i] = meter{id: fmt.Sprintf("m%08d", *first+i), voltage: 2300, load: 400, temperature: 150}
	}
	out, random := bufio.NewWriterSize(os.Stdout, 1<<20), rand.NewPCG(uint64(*first), uint64(*ago))
	fmt.Fprintln(out, "meter,time,voltage,load,temperature")
	for row := range len(fleet) * len(times) {
		m, t := row/len(times), row%len(times)
		if *order == "time" {
			m, t = row%len(fleet), row/len(fleet)
		}
		_, _ = out.Write(fleet[m].appendRow(out.AvailableBuffer(), times[t], random.Uint64())) // Flush reports the error.
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

// appendRow lets each reading wander around its usual level. One load in 16 leaps by up to 4 kW.
func (m *meter) appendRow(row []byte, time string, random uint64) []byte {
	m.voltage += int64(random&15) - 7 + (2300-m.voltage)/8
	m.temperature = max(0, m.temperature+int64(random>>4&7)-3+(150-m.temperature)/32)
	m.load = m.load/2 + int64(random>>8&255)
	if random>>16&15 == 0 {
		m.load += int64(random >> 20 & 4095)
	}
	row = append(append(row, m.id...), time...)
	return append(appendDecimal(appendDecimal(appendDecimal(row, m.voltage, 10), m.load, 1000), m.temperature, 10), '\n')
}

// appendDecimal appends a comma and n/unit.
func appendDecimal(row []byte, n, unit int64) []byte {
	row = strconv.AppendInt(append(row, ','), n/unit, 10)
	point := len(row)
	row = strconv.AppendInt(row, unit+n%unit, 10)
	row[point] = '.'
	return row
}
