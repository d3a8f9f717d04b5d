package census

import (
	"os"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// BenchmarkLook times one look at a donor that holds a thousand slices, and has changed.
func BenchmarkLook(b *testing.B) {
	c := newCatalog(nil)
	d := &disk{dir: b.TempDir()}
	for i := range 1000 {
		data := []byte{byte(i), byte(i >> 8)}
		s := manifest.Cut(data, 1000).Slice()
		c.number(s)
		os.WriteFile(store.FileOf(d.dir, s).Path, data, 0o600)
	}
	d.look(c, false)
	for b.Loop() {
		d.settled = time.Time{}
		if len(d.look(c, false)) != 1000 {
			b.Fatal("slices are missing")
		}
	}
}
