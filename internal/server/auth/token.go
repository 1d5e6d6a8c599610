package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"strings"
)

// NewToken draws a secret of 128 bits. Its prefix lets secret scanners recognise it.
func NewToken() string { return "wst_" + rand.Text() }

// A Hash is what servers keep in place of a token. As text it is hexadecimal.
type Hash [sha256.Size]byte

// HashToken hashes a token. A token is too long to guess, so a fast hash is enough.
func HashToken(token string) Hash { return sha256.Sum256([]byte(token)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	sum, err := hex.DecodeString(string(text))
	if err != nil || len(sum) != len(h) {
		return errors.New("a token's SHA-256 is 64 hexadecimal digits")
	}
	*h = Hash(sum)
	return nil
}

// presentedToken finds a token wherever InfluxDB's clients, Prometheus and Grafana put one: after
// "Token" or "Bearer", as a Basic password, or in the parameter p. Any user name is ignored.
func presentedToken(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	scheme, value, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Token") || strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(value[strings.LastIndex(value, ":")+1:])
	}
	return r.URL.Query().Get("p")
}
