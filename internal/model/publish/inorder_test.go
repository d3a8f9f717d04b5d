package publish

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// A modelSite serves one file, whose middle byte is wrong in the next answer that has it while damagesOne is set.
type modelSite struct {
	address    string
	open       func(string) (gguf.Source, error)
	damagesOne atomic.Bool
}

func serveModel(t *testing.T, path string, statesHash bool) *modelSite {
	site := new(modelSite)
	sound := must(os.ReadFile(path))
	at := len(sound) / 2
	damaged := slices.Clone(sound)
	damaged[at]++
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		data := sound
		if first <= at && at <= last && site.damagesOne.Swap(false) {
			data = damaged
		}
		w.Header().Set("ETag", `"1"`)
		if statesHash {
			w.Header().Set("X-Linked-Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(sound)))
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	client := httprange.NewClient(httprange.Config{})
	t.Cleanup(func() { client.Close() })
	site.address = server.URL + "/m.gguf"
	site.open = func(address string) (gguf.Source, error) { return client.Open(t.Context(), address) }
	return site
}

func TestADamagedAnswerIsNotSigned(t *testing.T) {
	path := tiny(1).Write(t)
	want := must(newFolder(t).Slice(t.Context(), path, Options{Name: "m"})).Hash()
	for _, statesHash := range []bool{true, false} {
		f := newFolder(t)
		site := serveModel(t, path, statesHash)
		readings := 0
		opts := Options{Sized: func(string, int64) {
			readings++
			site.damagesOne.Store(readings == 1)
		}}
		_, err := f.PublishURL(t.Context(), site.address, site.open, opts)
		wantRefusal(t, f, err)

		before := readings
		entry := must(f.PublishURL(t.Context(), site.address, site.open, opts))
		if readOnce := readings == before+1; entry.Manifest != want || readOnce != statesHash {
			t.Errorf("with a stated hash (%v), %d readings gave %v, want %v", statesHash, readings-before, entry.Manifest, want)
		}
	}
}

func TestTheBytesThatGaveTheHeaderAreVerifiedToo(t *testing.T) {
	f := newFolder(t)
	site := serveModel(t, tiny(1).Write(t), true)
	site.damagesOne.Store(true) // The first request for a header covers all of so small a file.
	_, err := f.PublishURL(t.Context(), site.address, site.open, Options{})
	wantRefusal(t, f, err)
}

func TestReadingInOrderGivesTheUsualHashes(t *testing.T) {
	site := serveModel(t, tiny(1).Write(t), true)
	model, files, err := openWebModel(site.address, site.open)
	check(t, err)
	defer model.Close()
	for _, cut := range []manifest.Options{{}, {ChunkBytes: 500}, {ChunkBytes: 4096, FirstLayout: true}} {
		layout := must(manifest.LayOut(model, cut))
		want := must(hashSlices(t.Context(), model, layout, reading{workers: 1, bytesAtOnce: webReadBytes}, nil, nil))
		for _, blockBytes := range []int64{3001, webReadBytes} {
			if got := must(planReading(layout, 1).hashSlices(t.Context(), files, blockBytes, new(checkpoint), nil)); !slices.Equal(got, want) {
				t.Errorf("cut as %+v, and read in blocks of %d, the hashes differ", cut, blockBytes)
			}
		}
	}
}

func TestAModelOfTheFirstReleasesKeepsItsVersionAtAWebAddress(t *testing.T) {
	f := newFolder(t)
	path := tiny(1).Write(t)
	old := &slicedModel{files: must(gguf.OpenModel(path))}
	defer old.close()
	check(t, f.models.hash(t.Context(), old, Options{Name: "m"}, manifest.Options{FirstLayout: true}))
	check(t, f.models.saveHashes(old), f.models.savePaths(old), f.Add(old.manifest, popularity.Profile{}))
	site := serveModel(t, path, false)
	want := catalog.Entry(old.manifest)
	want.URL = site.address
	if got := must(f.PublishURL(t.Context(), site.address, site.open, Options{})); got != want {
		t.Errorf("the model has become %+v", got)
	}
}
