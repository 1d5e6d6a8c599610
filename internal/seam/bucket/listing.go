package bucket

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
)

// checkedListings turns a listing into a failure if it is answered with status 200 and some other
// document, as S3 may do. The library would take that for an empty last page.
type checkedListings struct{ http.RoundTripper }

func (c checkedListings) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := c.RoundTripper.RoundTrip(r)
	if err != nil || answer.StatusCode != http.StatusOK || !r.URL.Query().Has("list-type") {
		return answer, err
	}
	body, err := io.ReadAll(answer.Body)
	answer.Body.Close()
	if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if xml.Unmarshal(body, &listing) != nil {
		answer.StatusCode = http.StatusInternalServerError
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}
