package webseed

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

func TestASliceIsDatedFromAQuestionToTheSignedAddress(t *testing.T) {
	m, file := smallModel(t)
	const index = 3
	data := make([]byte, m.Slice(index).Bytes)
	manifest.ReadExtents([]*bytes.Reader{bytes.NewReader(file)}, m.Extents(index), 0, data)
	hashes := manifest.Cut(data, m.ChunkBytes())
	synctest.Test(t, func(t *testing.T) {
		site := new(changingSite)
		w, _ := NewWitness(httprange.NewClient(httprange.Config{Transport: site}), m, "https://example.org/m.gguf")
		for _, step := range []struct {
			what      string
			file      []byte
			status    int
			wait, age time.Duration
			fails     bool
		}{
			{"a prompt answer", file, http.StatusFound, 5 * time.Second, 5 * time.Second, false},
			{"a slow link", file, http.StatusFound, time.Minute, 0, false},
			{"a model that is taken down", file, http.StatusNotFound, time.Minute, 0, true},
			{"other weights", make([]byte, len(file)), http.StatusFound, 0, 0, true},
		} {
			site.set(step.file, step.status)
			time.Sleep(step.wait)
			date, err := w.Date(t.Context(), index, hashes)
			if (err != nil) != step.fails || (err == nil && time.Since(date) != step.age) {
				t.Errorf("%s: the proof is %v old, and the error is %v", step.what, time.Since(date), err)
			}
		}
	})
}
