package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxVersionsNamed is how many versions the advice to discard names.
const maxVersionsNamed = 8

// filelessVersions returns the retired versions whose last copies a discard would give up, if this data folder runs the swarm.
// It returns none while a discard holds.
func filelessVersions(env *environment, root catalog.Key) []catalog.Model {
	folder, err := env.dir.OpenOperator()
	if err != nil {
		return nil
	}
	c, err := folder.Catalog()
	if err != nil || c.Root != root || c.DiscardsRetired() {
		return nil
	}
	return publish.Fileless(folder, c)
}

// publishAdvice says whether a model that has just been published needs a discard. The status is from just before that.
func publishAdvice(before *wire.Status, m catalog.Model, replaces string, replaced catalog.Model, fileless []catalog.Model) string {
	earlier := slices.DeleteFunc(slices.Clone(fileless), func(old catalog.Model) bool { return old.Manifest == replaced.Manifest })
	switch {
	case placement.NeedsDiscard(before, m.Bytes, replaces, totalBytes(earlier), len(earlier) < len(fileless)):
		return fmt.Sprintf("%s will not get its %d copies while donors keep old versions. %s", m.Name, wire.Floor, discardAdvice(fileless))
	case replaced.Name != "" && replaced.URL == "" && placement.NeedsDiscard(before, m.Bytes, replaces, totalBytes(earlier), true):
		return fmt.Sprintf("%s needs the room that its earlier version takes on donors. They free it only while the seed has the old file, so leave that at its path.", m.Name)
	}
	return ""
}

// statusAdvice says whether the listed models need a discard, or the next version of the largest one would.
func statusAdvice(s *wire.Status, fileless []catalog.Model) string {
	if len(fileless) == 0 || !s.Ready {
		return ""
	}
	short := slices.ContainsFunc(s.Models, func(m wire.ModelStatus) bool { return m.AtRisk > 0 })
	// Donors offer the room of retired versions until they have found that no origin proves those.
	aboutToLack := short && placement.NeedsDiscard(s, 0, "", totalBytes(fileless), false)
	if s.Lack.Bytes > 0 || slices.ContainsFunc(s.Models, lacksRoom) || aboutToLack {
		return "The listed models need room that old versions may be taking. " + discardAdvice(fileless)
	}
	if len(s.Models) == 0 || s.RetiredBytes == 0 {
		return ""
	}
	largest := slices.MaxFunc(s.Models, func(a, b wire.ModelStatus) int { return cmp.Compare(a.Bytes, b.Bytes) })
	if placement.NeedsDiscard(s, largest.Bytes, largest.Name, totalBytes(fileless), false) {
		return fmt.Sprintf("Another version of %s would not fit beside the old versions that donors keep. `kestrel publish` will say what to do.", largest.Name)
	}
	return ""
}

func discardAdvice(fileless []catalog.Model) string {
	var names []string
	for _, m := range fileless[:min(len(fileless), maxVersionsNamed)] {
		names = append(names, fmt.Sprintf("%s@%.12s", m.Name, m.Manifest))
	}
	if more := len(fileless) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d older", more))
	}
	return fmt.Sprintf("Put the old files back at their paths, add disk, or run `kestrel discard`. "+
		"That gives up the last copies of every old version whose file is gone or has changed, here or on its web server. "+
		"At least these are gone: %s.", strings.Join(names, ", "))
}

func totalBytes(models []catalog.Model) (bytes int64) {
	for _, m := range models {
		bytes += m.Bytes
	}
	return bytes
}
