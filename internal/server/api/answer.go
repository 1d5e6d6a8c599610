package api

import (
	"encoding/json"
	"net/http"
)

// errorCodes are the names that InfluxDB's clients know for each status.
var errorCodes = map[int]string{
	http.StatusBadRequest:            "invalid",
	http.StatusUnauthorized:          "unauthorized",
	http.StatusForbidden:             "forbidden",
	http.StatusNotFound:              "not found",
	http.StatusMethodNotAllowed:      "method not allowed",
	http.StatusRequestTimeout:        "invalid",
	http.StatusLengthRequired:        "invalid",
	http.StatusConflict:              "conflict",
	http.StatusPreconditionFailed:    "conflict",
	http.StatusPreconditionRequired:  "invalid",
	http.StatusGone:                  "gone",
	http.StatusRequestEntityTooLarge: "request too large",
	http.StatusUnsupportedMediaType:  "unsupported media type",
	http.StatusUnprocessableEntity:   "unprocessable entity",
	http.StatusInternalServerError:   "internal error",
	http.StatusServiceUnavailable:    "unavailable",
}

// errorBody is the shape of every failure. Clients of InfluxDB 1 read Error and those of InfluxDB 2
// read Message, so both carry the same text. An answer with more to say embeds it.
type errorBody struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Error   string `json:"error"`
	// Undecided is set if an admin's request may still take effect.
	Undecided bool `json:"undecided,omitempty"`
}

func newErrorBody(status int, message string) errorBody {
	return errorBody{Code: errorCodes[status], Message: message, Error: message}
}

func writeError(w http.ResponseWriter, status int, message string) {
	writeJSON(w, status, newErrorBody(status, message))
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	// Encoding fails only when the client has gone, and then there is no one to tell.
	_ = json.NewEncoder(w).Encode(body)
}
