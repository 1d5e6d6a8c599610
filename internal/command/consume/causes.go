package consume

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/client"
)

// A router's detail has a note for each cause, which names and quotes the first line that had it. No other line may be given that quote.

// askedLines is for how many invalid lines of a request the router is asked one by one. A topic of them must not slow its partition by far.
const askedLines = 32

// noteHead begins a note, and has its line and its quote.
var noteHead = regexp.MustCompile(`(?:^|\. )line (\d+)(?:, (at (?:"(?:[^"\\]|\\.)*"|\S+)))?: `)

// refusalsOf gives each line its own note, or else the causes of which it has one.
func refusalsOf(r client.Refusal) (refused []refusal) {
	own, causes := map[int]string{}, []string{r.Detail}
	if heads := noteHead.FindAllStringSubmatch(r.Detail, -1); heads != nil {
		causes = noteHead.Split(r.Detail, -1)[1:]
		for i, head := range heads {
			line, _ := strconv.Atoi(head[1])
			own[line] = strings.TrimPrefix(head[2]+": "+causes[i], ": ")
		}
	}
	shared := causes[0]
	if len(causes) > 1 {
		shared = "its request had these causes: " + strings.Join(causes, ". ")
	}
	for _, line := range r.Lines {
		detail, named := own[line]
		if !named {
			detail = shared
		}
		refused = append(refused, refusal{line: line, reason: r.Reason, detail: detail, vague: !named && r.Reason == client.Invalid})
	}
	return refused
}

// askCauses sends the first vague refusals of a body again, each alone. It returns those that stand: new settings may let a line in.
func (c *consumer) askCauses(ctx context.Context, body []byte, precision client.Precision, refused []refusal) []refusal {
	var lines [][]byte
	left := askedLines
	standing := refused[:0]
	for _, r := range refused {
		if r.vague && left > 0 {
			if left--; lines == nil {
				lines = bytes.SplitAfter(body, []byte{'\n'})
			}
			result, err := c.API.WriteLines(ctx, slices.Concat([]byte(batchHead), lines[r.line-1]), precision)
			switch {
			case err != nil:
				left = 0
			case len(result.Refused) == 0:
				c.stored.Add(int64(result.Accepted))
				continue
			default:
				alone := refusalsOf(result.Refused[0])[0]
				r.reason, r.detail = alone.reason, alone.detail
			}
		}
		standing = append(standing, r)
	}
	return standing
}
