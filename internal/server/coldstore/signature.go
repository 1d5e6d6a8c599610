package coldstore

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxSkew bounds how long a recorded request can be replayed.
const maxSkew = 15 * time.Minute

var authorizationPattern = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=([^/]+)/([^,]+), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})$`)

// Key is the one pair of credentials that a cold store accepts.
type Key struct {
	ID, Secret string
}

// verify checks a request's AWS Signature Version 4. The signature covers an upload's content by
// way of its digest, which must therefore be signed.
func (k Key) verify(r *http.Request, now time.Time) error {
	parts := authorizationPattern.FindStringSubmatch(r.Header.Get("Authorization"))
	if parts == nil || parts[1] != k.ID {
		return errSignature
	}
	scope, headers, signature := parts[2], strings.Split(parts[3], ";"), parts[4]
	if header, _ := digestHeader(r); r.Header.Get(header) != "" && !slices.Contains(headers, strings.ToLower(header)) {
		return errSignature
	}
	date := r.Header.Get("X-Amz-Date")
	digest := sha256.Sum256([]byte(canonicalRequest(r, headers)))
	mac := []byte("AWS4" + k.Secret)
	for _, text := range append(strings.Split(scope, "/"), "AWS4-HMAC-SHA256\n"+date+"\n"+scope+"\n"+hex.EncodeToString(digest[:])) {
		step := hmac.New(sha256.New, mac)
		step.Write([]byte(text))
		mac = step.Sum(nil)
	}
	if !hmac.Equal([]byte(hex.EncodeToString(mac)), []byte(signature)) {
		return errSignature
	}
	if signed, err := time.Parse("20060102T150405Z", date); err != nil || now.Sub(signed).Abs() > maxSkew {
		return errSkewed
	}
	return nil
}

func canonicalRequest(r *http.Request, headers []string) string {
	lines := []string{r.Method, s3utils.EncodePath(r.URL.Path), strings.ReplaceAll(r.URL.Query().Encode(), "+", "%20")}
	for _, name := range headers {
		value := strings.Join(r.Header.Values(name), ",")
		if name == "host" {
			value = r.Host
		}
		lines = append(lines, name+":"+strings.Join(strings.Fields(value), " "))
	}
	return strings.Join(append(lines, "", strings.Join(headers, ";"), r.Header.Get("X-Amz-Content-Sha256")), "\n")
}
