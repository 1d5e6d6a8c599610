package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestQuerySaysWhatItLeftOutAndWhereStepsBegin(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	url, now := " --url "+c.RouterURLs()[0], time.Now()
	expect(t, "write"+url, fmt.Sprintf("r,meter=a load=1 %d", now.UnixNano()), 0, "1 stored")
	for _, format := range queryFormats {
		for _, question := range []string{"latest", "meters", "silent --since 1m"} {
			line := "query " + question + " --prefix= --format " + format + url
			expect(t, line, "", 0, "Looked back to 2", "Give --from")
			if said := expect(t, line+" --from 30d", "", 0); strings.Contains(said, "Looked back") {
				t.Errorf("with --from it says %s", said)
			}
		}
		expect(t, "query aggregate --meter a --step 1w --tz UTC --format "+format+url, "", 0, "the first begins on Thursday", "--step week")
	}

	path := filepath.Join(t.TempDir(), "latest.xlsx")
	expect(t, "query latest --prefix= -o "+path+url, "", 0)
	book, err := excelize.OpenFile(path)
	localtest.Must(t, err)
	about, err := book.GetRows("about")
	localtest.Must(t, err)
	localtest.Must(t, localtest.Contains(fmt.Sprint(about), "leaves out meters last heard before"))

	zone, err := time.LoadLocation("Asia/Kolkata")
	localtest.Must(t, err)
	monday := now.In(zone)
	for monday.Weekday() != time.Monday {
		monday = monday.AddDate(0, 0, -1)
	}
	expect(t, "query top --meter a --field load --step week --tz Asia/Kolkata"+url, "", 0, monday.Format(time.DateOnly)+"T00:00:00.000+05:30")
	expect(t, "query aggregate --meter a --step year --tz Asia/Kolkata"+url, "", 0, fmt.Sprint(now.In(zone).Year(), "-01-01T00:00:00.000+05:30"))
	expect(t, "query --prefix a --prefix b"+url, "", exitUsage, `already given "a"`)
	expect(t, "query band --prefix= --field load --max 1 --max 2"+url, "", exitUsage, `already given "1"`)
}
