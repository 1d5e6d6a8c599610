package auth

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// A web page can point its own name at a process, and then counts as the same origin (DNS
// rebinding). Only the name tells it from the console, so a process with no tokens refuses a
// browser that uses a name which a stranger could own. Other programs may use any name.

// privateDomains are in no public DNS.
var privateDomains = []string{".localhost", ".local", ".internal", ".home.arpa", ".svc"}

// mayBeRebound reports whether a request comes from a browser, under a name that may be another site's.
func (g *Guard) mayBeRebound(r *http.Request, host string) bool {
	if !fromPlainPage(r) {
		return false
	}
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	_, err := netip.ParseAddr(host)
	return err != nil && strings.Contains(host, ".") &&
		!slices.ContainsFunc(privateDomains, func(domain string) bool { return strings.HasSuffix(host, domain) }) &&
		!slices.ContainsFunc(g.BrowserHosts, func(name string) bool { return strings.EqualFold(name, host) })
}

// fromPlainPage reports whether a browser made a request over plain HTTP, by headers that a page can neither add nor remove.
// Over HTTPS, where a certificate has proved the name, browsers add Sec-Fetch-Mode.
func fromPlainPage(r *http.Request) bool {
	switch {
	case r.Header["Sec-Fetch-Mode"] != nil:
		return false
	case r.Header["Origin"] != nil:
		return true
	}
	// A page's same-origin reads have no Origin, but have these two headers. A proxy that passes on its
	// user's languages, as Grafana may, drops Connection.
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	return reads && r.Header["Accept-Language"] != nil && strings.EqualFold(r.Header.Get("Connection"), "keep-alive")
}
