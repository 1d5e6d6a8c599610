package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"time"
)

// stripsType is the media type of the compact body that docs/formats/imports.md describes.
const stripsType = "application/vnd.wattshed.strips.v1"

// importPatience bounds the wait for an answer to a request of an import, so that a router which hangs does not stop it.
const importPatience = 45 * time.Second

var (
	// ErrPieceLost means that the leaders do not have the points that were staged, as after a change of leader. Some may be stored.
	// Stage the piece again, in the same requests or under a new Number. Its AcceptedRows stay stored, and may be left out.
	ErrPieceLost = errors.New("the piece has to be sent again")
	// ErrPieceTooLarge means that a store has no room for more staged points. Drop the piece, and send it as smaller ones.
	ErrPieceTooLarge = errors.New("a store has no room for the piece")
)

// Piece names some points of an import that are committed together. Give each piece of an edit its own Number. All the points of one
// meter's cold bucket must be in one piece.
type Piece struct {
	Edit, Number uint64
	// AssumeRepeats takes its points for repeats where a bucket has their summary, but went cold before cluster format 4 and has no
	// timestamps. Without it they are a conflict, since they may be other readings of equal value.
	AssumeRepeats bool
	// WholeBuckets says that all the points of a meter's cold bucket are in one request. A new leader then need not ask for the piece
	// again before it refuses a bucket.
	WholeBuckets bool
}

// Imported says what has become of some points of an import.
type Imported struct {
	// Accepted counts the durable points, repeats included, and Staged the cold ones that wait for their piece's commit.
	Accepted int64         `json:"accepted"`
	Staged   int64         `json:"staged"`
	Refused  []RefusedSpan `json:"refused"`
	// AcceptedRows has the first and the last of each run of lines, or of points in strips, that one request has stored. They count from 1.
	AcceptedRows [][2]int `json:"accepted_rows"`
}

// RefusedSpan is some points that an import has left out. The answer to line protocol names their Lines. Any other names so many Points of
// a Meter from Time up to End, unless they were too many to name.
type RefusedSpan struct {
	Refusal
	Meter  string    `json:"meter"`
	Time   time.Time `json:"time"`
	End    time.Time `json:"end"`
	Points int64     `json:"points"`
}

// BeginImport puts an import on record, and returns its number. Its points may be of any retained age. If replace is set they also take
// the place of stored values, and this token's unfinished replace ends. Another token's is waited for. The same requestID gets the same
// edit, and an empty one a new edit.
func (c *Client) BeginImport(ctx context.Context, requestID string, replace bool) (edit uint64, err error) {
	return c.Begin(ctx, Importing{RequestID: requestID, Replace: replace})
}

// BeginRestoring begins a replace that may also store points in the time which deletes have erased, up to the edit of some number.
// Any other edit's points are refused there.
func (c *Client) BeginRestoring(ctx context.Context, requestID string, upTo uint64) (edit uint64, err error) {
	return c.Begin(ctx, Importing{RequestID: requestID, Replace: true, Restores: upTo})
}

// Importing asks for an import or a replace. Its first fields are as for BeginImport and BeginRestoring.
type Importing struct {
	RequestID string `json:"request_id"`
	Replace   bool   `json:"-"`
	Restores  uint64 `json:"restores,omitempty"`
	// Reason goes on record, and into the History of each reading that a replace changes. It may have up to 500 bytes.
	Reason string `json:"reason,omitempty"`
}

// Begin puts an import or a replace on record, and returns its number.
func (c *Client) Begin(ctx context.Context, i Importing) (edit uint64, err error) {
	i.RequestID = cmp.Or(i.RequestID, rand.Text())
	request := struct {
		Kind string `json:"kind"`
		Importing
	}{"import", i}
	if i.Replace {
		request.Kind = "replace"
	}
	var answer struct{ Edit uint64 }
	err = c.Call(ctx, http.MethodPost, "/v1/edits", request, &answer)
	return answer.Edit, err
}

// ImportLines stores one body of line protocol as a piece, and sends it again if a leader loses it. With last set, the edit is then done.
func (c *Client) ImportLines(ctx context.Context, piece Piece, lines []byte, precision Precision, last bool) (Imported, error) {
	piece.WholeBuckets = true
	var earlier int64
	for pause := newBackoff(c.retryFor()); ; {
		staged, err := c.StageLines(ctx, piece, lines, precision)
		if err != nil {
			return Imported{}, err
		}
		committed, err := c.CommitPiece(ctx, piece, staged.Staged, last)
		if !errors.Is(err, ErrPieceLost) || !pause.wait(ctx) {
			return Imported{Accepted: earlier + staged.Accepted + committed.Accepted, Refused: append(staged.Refused, committed.Refused...)}, err
		}
		// If their time goes cold meanwhile, a summary cannot show that it has the accepted points.
		if len(staged.AcceptedRows) > 0 {
			piece.Number = 1 + mathrand.Uint64N(1<<52) // A leader that has kept its part would count the new body beside the old.
			lines, earlier = emptied(lines, staged.AcceptedRows), earlier+staged.Accepted
		}
	}
}

// emptied returns a copy of a text in which some runs of lines are empty, so that the others keep their numbers.
func emptied(text []byte, runs [][2]int) (rest []byte) {
	number := 0
	for line := range bytes.Lines(text) {
		for number++; len(runs) > 0 && runs[0][1] < number; {
			runs = runs[1:]
		}
		if len(runs) > 0 && runs[0][0] <= number {
			line = []byte{'\n'}
		}
		rest = append(rest, line...)
	}
	return rest
}

// StageLines sends some of a piece's points as line protocol, in any order. It retries until each has a final outcome.
func (c *Client) StageLines(ctx context.Context, piece Piece, lines []byte, precision Precision) (Imported, error) {
	return c.stage(ctx, piece, "&precision="+url.QueryEscape(string(cmp.Or(precision, Nanoseconds))), "text/plain; charset=utf-8", lines)
}

// StageStrips is StageLines for the compact body that `wattshed import` sends.
func (c *Client) StageStrips(ctx context.Context, piece Piece, strips []byte) (Imported, error) {
	return c.stage(ctx, piece, "", stripsType, strips)
}

func (c *Client) stage(ctx context.Context, piece Piece, query, contentType string, body []byte) (Imported, error) {
	r := request{path: fmt.Sprintf("/v1/edits/%d/points?piece=%d%s", piece.Edit, piece.Number, query), contentType: contentType, body: body}
	answer, err := c.askImport(ctx, r)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusInsufficientStorage {
		err = fmt.Errorf("%w: %w", ErrPieceTooLarge, err)
	}
	return answer.Imported, err
}

// CommitPiece makes a piece's staged points durable, however long that takes. Staged is the sum of what its requests were told. With last
// set, the edit is then done.
func (c *Client) CommitPiece(ctx context.Context, piece Piece, staged int64, last bool) (Imported, error) {
	body, _ := json.Marshal(struct { // It has only numbers and flags.
		Piece         uint64 `json:"piece"`
		Staged        int64  `json:"staged"`
		Last          bool   `json:"last"`
		AssumeRepeats bool   `json:"assume_repeats,omitempty"`
	}{piece.Number, staged, last, piece.AssumeRepeats})
	r := request{path: fmt.Sprintf("/v1/edits/%d/commit", piece.Edit), contentType: "application/json", body: body, wholeBuckets: piece.WholeBuckets}
	for {
		answer, err := c.askImport(ctx, r)
		var advice struct{ Resend bool }
		if refusal, ok := errors.AsType[*Error](err); ok && json.Unmarshal(refusal.body, &advice) == nil && advice.Resend {
			err = fmt.Errorf("%w: %w", ErrPieceLost, err)
		}
		if answer.Done || err != nil {
			return answer.Imported, err
		}
	}
}

// DropPiece has the leaders forget a piece's staged points.
func (c *Client) DropPiece(ctx context.Context, piece Piece) error {
	if _, err := c.CommitPiece(ctx, piece, 0, false); !errors.Is(err, ErrPieceLost) {
		return err
	}
	return nil
}

// PrepareImport tells the cluster some of the ids that an import will bring. The first import of cold time deals the time before the
// cluster's oldest point over its groups, and without this call goes by the ids of its first request.
func (c *Client) PrepareImport(ctx context.Context, edit uint64, sample []string) error {
	return c.Call(ctx, http.MethodPost, fmt.Sprintf("/v1/edits/%d/prepare", edit), map[string][]string{"meters": sample}, nil)
}

type importAnswer struct {
	Imported
	Done bool `json:"done"`
}

// askImport repeats a POST until its answer is whole and final.
func (c *Client) askImport(ctx context.Context, r request) (importAnswer, error) {
	r.method, r.patience = http.MethodPost, importPatience
	pause := newBackoff(c.retryFor())
	for tried := tour(nil); ; {
		to := c.routers.pick(&tried)
		answer, err := c.tryImport(ctx, to, r)
		refusal, _ := errors.AsType[*Error](err)
		if err == nil || !retryable(err) || refusal != nil && refusal.Status == http.StatusInsufficientStorage || !pause.wait(ctx) {
			return answer, err
		}
		tried.add(to)
	}
}

func (c *Client) tryImport(ctx context.Context, to *router, r request) (answer importAnswer, err error) {
	var body []byte
	resp, err := c.send(ctx, to, r)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusUnprocessableEntity && refusal.body != nil {
		body, err = refusal.body, nil
	} else if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(resp.Body)
	}
	if err == nil && (json.Unmarshal(body, &answer) != nil || answer.Refused == nil) {
		return importAnswer{}, notARouter(http.StatusOK)
	}
	return answer, err
}
