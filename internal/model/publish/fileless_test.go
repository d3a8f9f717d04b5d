package publish

import (
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestAVersionIsFilelessIfItsFileIsGoneOrHasBecomeAnothers(t *testing.T) {
	f := newFolder(t)
	var versions []manifest.Hash
	for i := range uint64(5) {
		versions = append(versions, publishTiny(t, f, "m", i+1))
	}
	deleted, cut, overwritten, listed := versions[1], versions[2], versions[3], versions[4]
	pathOf := func(h manifest.Hash) string { return must(f.source(catalog.Model{Manifest: h})).Paths[0] }
	check(t, os.Remove(pathOf(deleted)), os.Truncate(pathOf(cut), 10))
	check(t, os.WriteFile(f.modelPath(overwritten, filesSuffix), must(os.ReadFile(f.modelPath(listed, filesSuffix))), 0o644))
	got := Fileless(f, must(f.Catalog()))
	if want := []manifest.Hash{overwritten, cut, deleted}; !slices.Equal(manifestsOf(got), want) || got[0].Bytes == 0 {
		t.Errorf("the fileless versions are %v, want %v", got, want)
	}
}

// renamed is a source that goes by another address.
type renamed struct {
	gguf.Source
	address string
}

func (r renamed) Name() string { return r.address }

func TestAVersionIsFilelessIfItsWebAddressHasBecomeAnothers(t *testing.T) {
	f := newFolder(t)
	var versions []manifest.Hash
	for i, address := range []string{"https://example.org/1/m.gguf", "https://example.org/m.gguf", "https://example.org/m.gguf"} {
		site := serveModel(t, tiny(uint64(i+1)).Write(t), true)
		open := func(string) (gguf.Source, error) { return renamed{must(site.open(site.address)), address}, nil }
		versions = append(versions, must(f.PublishURL(t.Context(), address, open, Options{Name: "m"})).Manifest)
	}
	if got, want := manifestsOf(Fileless(f, must(f.Catalog()))), versions[1:2]; !slices.Equal(got, want) {
		t.Errorf("the fileless versions are %v, want %v", got, want)
	}
}
