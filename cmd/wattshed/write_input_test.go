package main

import (
	"archive/tar"
	"archive/zip"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// gzipped makes a member of each text. They are not compressed, so that a test can damage a chosen byte.
func gzipped(t *testing.T, texts ...string) string {
	var out strings.Builder
	for _, text := range texts {
		w, _ := gzip.NewWriterLevel(&out, gzip.NoCompression)
		_, err := io.WriteString(w, text)
		localtest.Must(t, errors.Join(err, w.Close()))
	}
	return out.String()
}

func TestGzipAndEveryLineEndGiveTheSameLines(t *testing.T) {
	const first, second = "m,meter=a load=1.5 5\n", "m,meter=b load=2.5 6\n"
	for name, input := range map[string]string{
		"gzip":             gzipped(t, first+second),
		"several members":  gzipped(t, first+second[:7], "", second[7:]),
		"zeros at the end": gzipped(t, first, second) + strings.Repeat("\x00", 300),
		"CR":               strings.ReplaceAll(first+second, "\n", "\r"),
		"CR in gzip":       gzipped(t, strings.ReplaceAll("\ufeff"+first+second, "\n", "\r")),
	} {
		for _, got := range []string{expect(t, "write --dry-run", input, 0), expect(t, "write --dry-run "+tempFile(t, input), "", 0)} {
			if got != first+second {
				t.Errorf("%s gave %q", name, got)
			}
		}
	}
	path := tempFile(t, gzipped(t, "meter,time,load\ra,1801483200,1.5"))
	localtest.Must(t, os.Rename(path, path+".CSV.gz"))
	expect(t, "write --dry-run "+path+".CSV.gz", "", 0, "_,meter=a load=1.5 1801483200000000000\n")
}

func TestBrokenGzipSendsNoWrongValueInSilence(t *testing.T) {
	whole := gzipped(t, "m,meter=a load=1.5 5\nm,meter=b load=2.5 67\n")
	cut, damaged := whole[:strings.Index(whole, "67")+1], strings.Replace(whole, "1.5", "7.5", 1)
	for input, cause := range map[string]string{cut: "cut short", whole[:5]: "cut short", damaged: "damaged"} {
		if got := expect(t, "write --dry-run "+tempFile(t, input), "", exitFailure, cause); strings.Contains(got, "meter=") {
			t.Errorf("a broken file gave %q", got)
		}
	}
	if got := expect(t, "write --dry-run", cut, exitFailure, "meter=a", "cut short"); strings.Contains(got, "meter=b") {
		t.Errorf("a cut line was sent: %q", got)
	}
	expect(t, "write --dry-run", damaged, exitFailure, "lines up to 2 may have been sent with wrong values")
}

func TestOtherPackedFormatsAreRefusedByName(t *testing.T) {
	var zipped, tarred strings.Builder
	zipper, archiver := zip.NewWriter(&zipped), tar.NewWriter(&tarred)
	_, zipErr := zipper.Create("a.csv")
	encoder, zstdErr := zstd.NewWriter(nil)
	localtest.Must(t, errors.Join(zipErr, zstdErr, zipper.Close(), archiver.WriteHeader(&tar.Header{Name: "a.csv"}), archiver.Close()))
	for name, input := range map[string]string{
		"zip": zipped.String(), "tar": gzipped(t, tarred.String()), "gzip twice": gzipped(t, gzipped(t, "a")),
		"zstd": string(encoder.EncodeAll([]byte("m,meter=a load=1 5\n"), nil)), "bzip2": "BZh91AY&SY\x01", "xz": "\xfd7zXZ\x00\x00",
	} {
		expect(t, "write --dry-run", input, exitFailure, name, "unpack it")
	}
}

func TestAnImportTakesTheClustersFieldsAndMeterTag(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--fields=load,kwh", "--meter-tag=id"}})
	url := " --url " + c.RouterURLs()[0]
	text := fmt.Sprintf("meter,time,load,kwh,voltage\na,%s,1.5,8004.25,230\n", time.Now().Add(-time.Minute).Format(time.RFC3339))
	expect(t, "write --format csv"+url, text, 0, "1 stored", `leaving out the columns ["voltage"]`)
	expect(t, "query --meter a"+url, "", 0, "1.5", "8004.25")
	expect(t, "write --format csv --retry-for 0 --url "+closedURL(t), text, exitFailure, "--fields")
}

func TestAnImportRefusesSecondsThatPassForNanoseconds(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	expect(t, "import --url "+c.RouterURLs()[0], "m,meter=a load=1.5 1782900000\n", exitFailure, "in 1970", "--precision")
}
