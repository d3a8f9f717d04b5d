package httprange

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
)

// noteStatedHash records the SHA-256 that Hugging Face gives for a large file, in its redirect. For a small file that header has
// Git's shorter hash, which is ignored.
func (f *File) noteStatedHash(h http.Header) {
	if sum, err := hex.DecodeString(strings.Trim(h.Get("X-Linked-Etag"), `"`)); err == nil && len(sum) == sha256.Size {
		f.statedSHA256.Store((*[sha256.Size]byte)(sum))
	}
}

// StatedSHA256 returns the hash that the server gave for the whole file when it was opened, or nil if it gave none.
func (r *Reader) StatedSHA256() *[sha256.Size]byte { return r.statedSHA256 }
