package publish

import (
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// Fileless returns the versions that c has retired, and that are known to have lost their files, the latest first. No origin
// can prove those, so donors keep them until a discard, which then gives up their last copies. It reads no weights and asks no web server.
func Fileless(f *Folder, c catalog.Catalog) (fileless []catalog.Model) {
	var takenPaths []string
	// A path or a web address holds the latest version that has been published from it.
	hasFiles := func(m catalog.Model) bool {
		if m.URL != "" {
			taken := slices.Contains(takenPaths, m.URL)
			takenPaths = append(takenPaths, m.URL)
			return !taken
		}
		source, err := f.source(m)
		if err != nil {
			return false
		}
		found := true
		for i, path := range source.Paths {
			info, err := os.Stat(path)
			found = found && err == nil && info.Size() == source.Manifest.FileBytes()[i] && !slices.Contains(takenPaths, path)
		}
		takenPaths = append(takenPaths, source.Paths...)
		return found
	}
	for _, m := range c.All() {
		hasFiles(m)
	}
	entries := f.unlistedEntries()
	for _, r := range slices.Backward(c.Retired) {
		m := catalog.Model{Name: r.Name, Manifest: r.Manifest}
		if i := slices.IndexFunc(entries, func(entry catalog.Model) bool { return entry.Manifest == r.Manifest }); i >= 0 {
			m = entries[i]
		}
		if !c.IsStaged(m.ID()) && !hasFiles(m) {
			fileless = append(fileless, m)
		}
	}
	return fileless
}
