package csvimport

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAnIDThatKeepsItsSpacesIsCopiedInQuotes(t *testing.T) {
	var out strings.Builder
	err := CopyLabels(&out, strings.NewReader("meter,feeder\na ,F1\n=\"b \",F2\nc,F3\n"), Options{})
	if want := "meter,from,feeder\na,,F1\n\"b \",,F2\nc,,F3\n"; err != nil || out.String() != want {
		t.Errorf("got %q and %v, want %q", out.String(), err, want)
	}
}

func TestSpacesInsideTheQuotesOfAnIDNeedAChoice(t *testing.T) {
	for _, table := range []struct {
		copyPlain func(io.Writer, io.Reader, Options) error
		text      string
	}{
		{CopyLabels, "feeder,\"meter \"\n\"F1 \",a\nfeeder,\"meter \"\nF2, \" b \" \n"},
		{CopyExchanges, "field,meter,at,final,initial\n\"kwh \",a,2026-10-14T10:02:00Z,8,1\nkwh,\" b \",2026-10-14T10:02:00Z,8,1\n"},
	} {
		for choice, want := range map[Spaces]string{KeepSpaces: "\n\" b \",", DropSpaces: "\nb,"} {
			var out strings.Builder
			if err := table.copyPlain(&out, strings.NewReader(table.text), Options{IDSpaces: choice}); err != nil || !strings.Contains(out.String(), want) {
				t.Errorf("%s gives %q and %v", choice, out.String(), err)
			}
		}
		err := table.copyPlain(io.Discard, strings.NewReader(table.text), Options{})
		if question, asks := errors.AsType[*Question](err); !asks || !strings.Contains(question.Doubt, `" b "`) {
			t.Errorf("%q gives %v", table.text, err)
		}
	}
}
