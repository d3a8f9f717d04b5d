package api

import "net/http"

const (
	// MaxRequestBytes limits the size of a request, with all that it refers to or repeats.
	MaxRequestBytes = 16 << 20
	// maxRequestObjects limits the JSON objects of a request. Each may take two bytes there, and a thousand once it is decoded.
	maxRequestObjects = 250_000
	// maxPictures limits the pictures of a whole request, and maxNewPictures those of its new message, which are decoded before
	// any weights are fetched.
	maxPictures    = 1024
	maxNewPictures = 32
)

// TooLarge returns the failure of a request that passes a limit on its size.
func TooLarge(format string, args ...any) *Failure {
	return Fail(http.StatusRequestEntityTooLarge, "too_large", "the request is too large; "+format, args...)
}

// countObjects returns how many objects some JSON opens, without decoding it.
func countObjects(raw []byte) (objects int) {
	inString := false
	for i := 0; i < len(raw); i++ {
		switch {
		case raw[i] == '\\':
			i++
		case raw[i] == '"':
			inString = !inString
		case raw[i] == '{' && !inString:
			objects++
		}
	}
	return objects
}
