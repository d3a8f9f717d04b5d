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
	for i := range uint64(6) {
		versions = append(versions, publishTiny(t, f, "m", i+1))
	}
	deleted, cut, overwritten, swapped, listed := versions[1], versions[2], versions[3], versions[4], versions[5]
	pathOf := func(h manifest.Hash) string { return must(f.models.source(catalog.Model{Manifest: h})).Paths[0] }
	check(t, os.Remove(pathOf(deleted)), os.Truncate(pathOf(cut), 10))
	check(t, os.WriteFile(f.models.path(overwritten, filesSuffix), must(os.ReadFile(f.models.path(listed, filesSuffix))), 0o644))
	check(t, os.WriteFile(pathOf(swapped), must(os.ReadFile(pathOf(listed))), 0o644)) // The two have one size.
	got := Fileless(f, must(f.Catalog()), nil)
	if want := []manifest.Hash{swapped, overwritten, cut, deleted}; !slices.Equal(manifestsOf(got), want) || got[0].Bytes == 0 {
		t.Errorf("the fileless versions are %v, want %v", got, want)
	}
}

// renamed is a source that goes by another address.
type renamed struct {
	gguf.Source
	address string
}

func (r renamed) Name() string { return r.address }

func TestAVersionIsFilelessIfItsWebAddressIsGoneOrHasBecomeAnothers(t *testing.T) {
	f := newFolder(t)
	const whole, dropped, swapped, reused = "https://example.org/1/m.gguf", "https://example.org/2/m.gguf", "https://example.org/3/m.gguf", "https://example.org/m.gguf"
	served := make(map[string]func() (gguf.Source, error))
	open := func(address string) (gguf.Source, error) {
		source, err := served[address]()
		return renamed{source, address}, err
	}
	var versions []manifest.Hash
	for i, address := range []string{whole, dropped, swapped, reused, reused} {
		site := serveModel(t, tiny(uint64(i+1)).Write(t), true)
		served[address] = func() (gguf.Source, error) { return site.open(site.address) }
		versions = append(versions, must(f.PublishURL(t.Context(), address, open, Options{Name: "m"})).Manifest)
	}
	served[dropped] = func() (gguf.Source, error) { return nil, os.ErrNotExist }
	served[swapped] = served[reused]
	want := []manifest.Hash{versions[3], versions[2], versions[1]}
	if got := manifestsOf(Fileless(f, must(f.Catalog()), open)); !slices.Equal(got, want) {
		t.Errorf("the fileless versions are %v, want %v", got, want)
	}
}

func TestAVersionThatTheCatalogueHasNoRoomToNameIsStillRetired(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	check(t, f.Withdraw("m"), f.update(func(d *draft) error {
		for i := range catalog.MaxRetired {
			d.Retired = append(d.Retired, catalog.RetiredVersion{Name: "n", Manifest: manifest.Hash{1, byte(i)}})
		}
		return nil
	}))
	if !slices.Contains(manifestsOf(Retired(f, must(f.Catalog()))), first) {
		t.Error("the advice before a discard would leave it out")
	}
}

func TestASupersededStagedVersionAndAThiefsCountAsRetired(t *testing.T) {
	f := newFolder(t)
	superseded := stageTiny(t, f, "m", 1)
	stageTiny(t, f, "m", 2)
	thief := backUp(t, f)
	his := publishTiny(t, thief, "n", 3)
	check(t, hearing(f, thief).RotateStolenKey())
	retired := Retired(f, must(f.Catalog()))
	if !slices.Equal(manifestsOf(retired), []manifest.Hash{his, superseded}) || retired[0].Bytes == 0 {
		t.Errorf("the retired versions are %v", retired)
	}
}
