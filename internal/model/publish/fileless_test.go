package publish

import (
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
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
