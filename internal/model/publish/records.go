package publish

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// keptRetired is how many retired versions the folder keeps the records of after a discard. Until one, it keeps those of all that the
// catalogue names, since donors may have deleted every copy on the seed's proof. A seed proves those versions to donors that need
// their room, and uploads the replaced ones.
const keptRetired = 32

// forgetRecords deletes the records of the versions that was names, and for which now has no more use. Errors are ignored, because a
// file that stays only wastes space.
func (f *Folder) forgetRecords(was, now catalog.Catalog) {
	announced := f.announced.list() // The swarm goes on listing a version while its replacement waits.
	retired := retiredVersions(now)
	if now.DiscardsRetired() {
		retired = retired[:min(len(retired), keptRetired)]
	}
	needed := slices.Concat(manifestsOf(now.All()), announced, retired)
	for _, h := range without(append(manifestsOf(was.All()), retiredVersions(was)...), needed...) {
		for _, suffix := range []string{manifestSuffix, chunksSuffix, filesSuffix, profileSuffix} {
			_ = os.Remove(f.models.path(h, suffix))
		}
	}
}

// retiredVersions returns the versions that c names as retired, the latest first.
func retiredVersions(c catalog.Catalog) (versions []manifest.Hash) {
	for _, r := range slices.Backward(c.Retired) {
		versions = append(versions, r.Manifest)
	}
	return versions
}

// RetiredSources returns the versions that c has retired, and whose files the folder still knows, the latest first.
func (f *Folder) RetiredSources(c catalog.Catalog) (sources []*Source) {
	announced := f.announced.list()
	for _, h := range without(union(retiredVersions(c), announced...), manifestsOf(c.All())...) {
		// A version has no such records if it was on a web server, or an earlier build or another copy of the folder retired it.
		if source, err := f.models.source(catalog.Model{Manifest: h}); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

// Replaced returns the retired versions with which a conversation may go on under c: those that are not withdrawn, discarded or disowned.
func (f *Folder) Replaced(c catalog.Catalog) (replaced []manifest.Hash) {
	if c.DiscardsRetired() {
		return nil
	}
	var sinceTheft []manifest.Hash
	// If the history does not reach back to the latest theft, it is left to the chatters to know what that has disowned.
	knowsAllSince := len(c.Thefts) > 0 && len(c.Ancestors) > 0 && c.Ancestors[0].Version <= c.LatestTheft()*catalog.EpochVersions
	for _, stamp := range c.Ancestors {
		if knowsAllSince && stamp.Version/catalog.EpochVersions >= c.LatestTheft() {
			var then catalog.Catalog
			then, knowsAllSince = f.History.earlier(c, stamp)
			sinceTheft = union(sinceTheft, manifestsOf(then.Models)...)
		}
	}
	for _, r := range c.Retired {
		disowned := knowsAllSince && !slices.Contains(sinceTheft, r.Manifest)
		if !disowned && c.HasSuccessor(r.Name, r.Manifest, 0) {
			replaced = append(replaced, r.Manifest)
		}
	}
	return replaced
}

func manifestsOf(models []catalog.Model) (hashes []manifest.Hash) {
	for _, m := range models {
		hashes = append(hashes, m.Manifest)
	}
	return hashes
}

// ModelFiles returns the paths of the files from which each version in an operator's folder was published. It needs no key, and leaves
// out the records that it cannot read.
func ModelFiles(dir string) map[manifest.Hash][]string {
	files := make(map[manifest.Hash][]string)
	entries, _ := os.ReadDir(filepath.Join(dir, ModelsDir)) // Most data folders are no operator's.
	for _, entry := range entries {
		var version manifest.Hash
		if name, isList := strings.CutSuffix(entry.Name(), filesSuffix); !isList || version.UnmarshalText([]byte(name)) != nil {
			continue
		}
		var paths []string
		if list, err := os.ReadFile(filepath.Join(dir, ModelsDir, entry.Name())); err == nil && json.Unmarshal(list, &paths) == nil {
			files[version] = paths
		}
	}
	return files
}
