package bucket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func withKey(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

// Signing a URL shows its host, and sends nothing.
func TestAmazonsHostIsDualStackOnlyIfTheURLIs(t *testing.T) {
	withKey(t)
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		s, err := OpenS3("https://"+host+"/cold", nil)
		if err != nil {
			t.Fatal(err)
		}
		if signed, err := s.core.PresignedGetObject(t.Context(), "cold", "x", time.Minute, nil); err != nil || signed.Host != "cold."+host {
			t.Errorf("%s became %v: %v", host, signed, err)
		}
	}
}

func TestAKeyForOnePrefixFindsItsBucket(t *testing.T) {
	withKey(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.URL.Query().Get("prefix") != "grid/" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		_, _ = w.Write([]byte(`<ListBucketResult><Name>backups</Name><IsTruncated>false</IsTruncated></ListBucketResult>`))
	}))
	defer server.Close()
	for path, allowed := range map[string]bool{"/backups/grid": true, "/backups/other": false, "/backups": false} {
		s, err := OpenS3(server.URL+path, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := s.Create(); (err == nil) != allowed {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
