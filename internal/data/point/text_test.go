package point

import (
	"testing"
	"unicode/utf8"
)

func TestARangeAsTextHasTheSameIds(t *testing.T) {
	var ids []string
	letters := []rune("a\x7f\u0080\u00bf\u00c0\u07ff\u0800县厀\ud7ff\ue000\uffff\U00010000\U0010ffff")
	for _, first := range letters {
		for _, second := range letters {
			ids = append(ids, string(first), string([]rune{first, second}))
		}
	}
	for _, text := range append(ids, "\xff", "a\xfe") {
		for n := range len(text) + 1 {
			keys := PrefixRange(text[:n])
			got := keys.AsText()
			for _, id := range ids {
				if !utf8.ValidString(got.Start) || !utf8.ValidString(got.End) || got.Contains([]byte(id)) != keys.Contains([]byte(id)) {
					t.Fatalf("%+q becomes %+q, which is no text or differs at %+q", keys, got, id)
				}
			}
		}
	}
}
