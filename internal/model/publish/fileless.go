package publish

import (
	"io"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Retired returns the versions that c has retired, the latest first.
func Retired(f *Folder, c catalog.Catalog) (retired []catalog.Model) {
	unnamed := f.names.droppedEntries()
	entries := slices.Concat(f.names.unlistedEntries(), unnamed)
	for _, r := range slices.Backward(c.Retired) {
		m := catalog.Model{Name: r.Name, Manifest: r.Manifest}
		if i := slices.IndexFunc(entries, func(entry catalog.Model) bool { return entry.Manifest == r.Manifest }); i >= 0 {
			m = entries[i]
		}
		if !c.IsStaged(m.ID()) {
			retired = append(retired, m)
		}
	}
	// A discard also covers the staged versions that others have superseded, and those for which the catalogue has had no room.
	if len(c.Retired) >= catalog.MaxRetired {
		slices.Reverse(entries)
		unnamed = entries
	}
	for _, m := range unnamed {
		_, listed := c.Model(m.ID())
		if _, named := c.RetiredVersion(m.Manifest); !listed && !named {
			retired = append(retired, m)
		}
	}
	return retired
}

// Fileless returns those of the Retired versions whose files are gone, or fail a sample. No origin can prove those, so donors keep
// them until a discard, which then gives up their last copies. It calls openURL to read a file on a web server.
func Fileless(f *Folder, c catalog.Catalog, openURL func(address string) (gguf.Source, error)) []catalog.Model {
	// A path or a web address holds the latest version that has been published from it. A sample might not tell, since versions share slices.
	var takenPlaces []string
	take := func(m catalog.Model) (source *Source, wasFree bool) {
		source, err := f.models.source(m)
		if err != nil {
			return nil, false
		}
		places := source.Paths
		if m.URL != "" {
			places = []string{m.URL}
		}
		wasFree = !slices.ContainsFunc(places, func(place string) bool { return slices.Contains(takenPlaces, place) })
		takenPlaces = append(takenPlaces, places...)
		return source, wasFree
	}
	for _, m := range c.All() {
		take(m)
	}
	return slices.DeleteFunc(Retired(f, c), func(m catalog.Model) bool {
		source, wasFree := take(m)
		if m.URL != "" {
			return wasFree && webHas(source.Manifest, m.URL, openURL)
		}
		return wasFree && diskHas(source)
	})
}

func diskHas(s *Source) bool {
	var files []*io.SectionReader
	for _, path := range s.Paths {
		f, err := os.Open(path)
		if err != nil {
			return false
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return false
		}
		files = append(files, io.NewSectionReader(f, 0, info.Size()))
	}
	return passSample(s.Manifest, files)
}

func webHas(m *manifest.Manifest, address string, open func(address string) (gguf.Source, error)) bool {
	model, _, err := openWebModel(address, open)
	if err != nil {
		return false
	}
	defer model.Close()
	var files []*io.SectionReader
	for _, part := range model {
		files = append(files, io.NewSectionReader(part, 0, part.Size))
	}
	return passSample(m, files)
}

// passSample reports whether some files have a model's sizes, and its first, middle and last slices.
func passSample(m *manifest.Manifest, files []*io.SectionReader) bool {
	if !slices.EqualFunc(files, m.FileBytes(), func(f *io.SectionReader, bytes int64) bool { return f.Size() == bytes }) {
		return false
	}
	return !slices.ContainsFunc([]int{0, m.Len() / 2, m.Len() - 1}, func(i int) bool {
		slice := m.Slice(i)
		data := make([]byte, slice.Bytes)
		return manifest.ReadExtents(files, m.Extents(i), 0, data) != nil || manifest.Cut(data, slice.ChunkBytes).Slice().Hash != slice.Hash
	})
}
