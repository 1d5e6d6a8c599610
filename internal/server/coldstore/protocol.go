package coldstore

import (
	"encoding/xml"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// An s3Error is a refusal in S3's vocabulary.
type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func (e *s3Error) Error() string { return e.Message }

func refusal(status int, code, message string) *s3Error {
	return &s3Error{Code: code, Message: message, status: status}
}

var (
	errNoSuchBucket = refusal(http.StatusNotFound, "NoSuchBucket", "the bucket does not exist; `wattshed init` creates it")
	errNoSuchKey    = refusal(http.StatusNotFound, "NoSuchKey", "the object does not exist")
	errBucketName   = refusal(http.StatusBadRequest, "InvalidBucketName", "a bucket's name is 3 to 63 lower-case letters, digits, dots and hyphens")
	errKey          = refusal(http.StatusBadRequest, "InvalidArgument", "a key is at most 1,024 bytes of UTF-8, in segments of 1 to 255 bytes other than . and ..")
	errKeyClash     = refusal(http.StatusConflict, "InvalidArgument", "one key cannot be both an object and a folder of other objects")
	errNoRequired   = refusal(http.StatusPreconditionFailed, "PreconditionFailed", "the bucket lacks the object on which this deletion depends, and may be an older copy")
	errExists       = refusal(http.StatusPreconditionFailed, "PreconditionFailed", "the object exists already")
	errMaxKeys      = refusal(http.StatusBadRequest, "InvalidArgument", "max-keys must be a positive integer")
	errBadDigest    = refusal(http.StatusBadRequest, "BadDigest", "the content does not match its digest")
	errNoDigest     = refusal(http.StatusBadRequest, bucket.CodeNoDigest, "an upload needs a Content-MD5 or a "+bucket.SHA256Header)
	errIncomplete   = refusal(http.StatusBadRequest, "IncompleteBody", "the content ended before its Content-Length")
	errNoLength     = refusal(http.StatusLengthRequired, "MissingContentLength", "an upload needs a Content-Length")
	errTooLarge     = refusal(http.StatusBadRequest, "EntityTooLarge", "an object holds at most 5 GiB")
	errSignature    = refusal(http.StatusForbidden, "AccessDenied", "the request is not signed with the cold store's AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	errSkewed       = refusal(http.StatusForbidden, "RequestTimeTooSkewed", "the request's time is more than 15 minutes from the cold store's")
	errExpired      = refusal(http.StatusBadRequest, "ExpiredToken", "the upload was made over 15 minutes ago; send it afresh")
	errUnsupported  = refusal(http.StatusNotImplemented, "NotImplemented", "cold-store supports creating a bucket, whole uploads with no condition but If-None-Match: *, reads, deletes and ListObjectsV2 without a delimiter")
)

type listedObject struct {
	Key          string
	Size         int64
	LastModified time.Time
}

type listResult struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Name                  string
	EncodingType          string
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

func writeXML(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	// Encoding fails only when the client has gone.
	_ = xml.NewEncoder(w).Encode(body)
}
