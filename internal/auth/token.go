package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
)

// NewToken draws a secret of 128 bits. Its prefix lets secret scanners recognise it.
func NewToken() string { return "wst_" + rand.Text() }

// HashToken returns what servers keep in place of a token. A token is too long to guess, so a fast
// hash is enough.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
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
