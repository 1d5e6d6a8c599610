package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func statusOfSending(handler http.HandlerFunc, method string, length int64, body io.Reader) int {
	request, answer := httptest.NewRequest(method, "/", body), httptest.NewRecorder()
	request.ContentLength = length
	handler(answer, request)
	return answer.Code
}

func TestASlowSenderHoldsUpNoOtherRequest(t *testing.T) {
	read := func(r *http.Request) (any, error) { return io.Copy(io.Discard, r.Body) }
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		method  string
		size    int
		length  int64
	}{
		"JSON":    {answerJSON(http.StatusOK, read), http.MethodPost, maxJSONBytes, maxJSONBytes},
		"chunked": {answerJSON(http.StatusOK, read), http.MethodPost, maxJSONBytes, -1},
		"points":  {answerLargeJSON(http.StatusOK, 32<<20, read), http.MethodPost, 5 << 20, 5 << 20},
		"listing": {inTurns(1, answerJSON(http.StatusOK, read)), http.MethodGet, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				body := strings.Repeat(" ", c.size)
				rest, sender := io.Pipe()
				defer sender.Close()
				for range 8 {
					go statusOfSending(c.handler, c.method, c.length, io.MultiReader(strings.NewReader(body[1:]), rest))
				}
				synctest.Wait()
				began := time.Now()
				if status := statusOfSending(c.handler, c.method, c.length, strings.NewReader(body)); status != http.StatusOK || time.Since(began) > 0 {
					t.Errorf("got %d after %v", status, time.Since(began))
				}
			})
		})
	}
}

func TestTheLargestBodiesAreDecodedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := answerJSON(http.StatusOK, func(*http.Request) (any, error) {
			time.Sleep(time.Second)
			return struct{}{}, nil
		})
		began, statuses := time.Now(), make(chan int)
		for range 3 {
			go func() {
				statuses <- statusOfSending(handler, http.MethodPost, maxJSONBytes, strings.NewReader(strings.Repeat("0", maxJSONBytes)))
			}()
		}
		for i := range time.Duration(3) {
			if status := <-statuses; status != http.StatusOK || time.Since(began) != (i+1)*time.Second {
				t.Errorf("request %d got %d after %v", i, status, time.Since(began))
			}
		}
	})
}

func TestABodyArrivesWholeWithOrWithoutRoomOnTheDisk(t *testing.T) {
	body := strings.Repeat("0123456789", 20_000)
	for _, dir := range []string{t.TempDir(), t.TempDir() + "/missing"} {
		request, answer := httptest.NewRequestWithContext(WithSpoolDir(t.Context(), dir), http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
		answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
			got, err := io.ReadAll(r.Body)
			return string(got) == body, err
		})(answer, request)
		if strings.TrimSpace(answer.Body.String()) != "true" {
			t.Errorf("through %s: %s", dir, answer.Body)
		}
	}
}
