package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// samplePatience is how long the advice waits for web servers. A version that they have not shown by then counts as gone.
const samplePatience = time.Minute

// oldVersions are the retired versions, the latest first. A discard may cost any of them its last copies.
type oldVersions struct {
	// fileless are those whose files are gone or have changed, and sampled are the rest, of which only a part has been read.
	fileless, sampled []catalog.Model
}

// adviseOnOldVersions returns what advise makes of the retired versions, if this data folder runs the swarm, and no discard holds.
func adviseOnOldVersions(ctx context.Context, env *environment, root catalog.Key, advise func(oldVersions) string) string {
	folder, c, err := datadir.OperatorsCatalog(env.dir)
	if err != nil || c.Root != root || c.DiscardsRetired() {
		return advise(oldVersions{})
	}
	retired := publish.Retired(folder, c)
	if advise(oldVersions{fileless: retired}) == "" { // There is room whatever has become of the files, so none is read.
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, samplePatience)
	defer cancel()
	download := env.meterDownload()
	defer func() { _ = download.Save() }() // At worst a few slices are missing from the month's count.
	fileless := node.Fileless(ctx, folder, c, publish.Options{Allow: download.Allow, Received: download.Receive})
	return advise(oldVersions{fileless, slices.DeleteFunc(retired, func(m catalog.Model) bool { return hasVersion(fileless, m) })})
}

func hasVersion(models []catalog.Model, m catalog.Model) bool {
	return slices.ContainsFunc(models, func(other catalog.Model) bool { return other.Manifest == m.Manifest })
}

// publishAdvice says whether a model that has just been published needs a discard. The status is from just before that.
func publishAdvice(before *wire.Status, m catalog.Model, replaces string, replaced catalog.Model, old oldVersions) string {
	fileless := old.fileless
	earlier := slices.DeleteFunc(slices.Clone(fileless), func(m catalog.Model) bool { return m.Manifest == replaced.Manifest })
	switch {
	case placement.NeedsDiscard(before, m.Bytes, replaces, totalBytes(earlier), len(earlier) < len(fileless)):
		return fmt.Sprintf("%s will not get its %d copies while donors keep old versions. %s", m.Name, wire.Floor, discardAdvice(old))
	case replaced.Name != "" && replaced.URL == "" && placement.NeedsDiscard(before, m.Bytes, replaces, totalBytes(earlier), true):
		return fmt.Sprintf("%s needs the room that its earlier version takes on donors. They free it only while the seed has the old file, so leave that at its path.", m.Name)
	}
	return ""
}

// statusAdvice says whether the listed models need a discard, or the next version of the largest one would.
func statusAdvice(s *wire.Status, old oldVersions) string {
	fileless := old.fileless
	if len(fileless) == 0 || !s.Ready {
		return ""
	}
	short := slices.ContainsFunc(s.Models, func(m wire.ModelStatus) bool { return m.AtRisk > 0 })
	// Donors offer the room of retired versions until they have found that no origin proves those.
	aboutToLack := short && placement.NeedsDiscard(s, 0, "", totalBytes(fileless), false)
	if s.Lack.Bytes > 0 || slices.ContainsFunc(s.Models, lacksRoom) || aboutToLack {
		return "The listed models need room that old versions may be taking. " + discardAdvice(old)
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

// onlyCopyAdvice names the old versions that no discard has covered, if donors hold too little of them for their promised copies.
func onlyCopyAdvice(s *wire.Status, c catalog.Catalog, retired []catalog.Model) string {
	if i := slices.IndexFunc(retired, func(m catalog.Model) bool { return m.Manifest == c.DiscardedUpTo }); i >= 0 {
		retired = retired[:i]
	}
	if !s.Ready || c.DiscardsRetired() || s.RetiredBytes >= wire.Floor*totalBytes(retired) {
		return ""
	}
	const maxNamed = 5
	names := nameVersions(retired[:min(len(retired), maxNamed)])
	if len(retired) > maxNamed {
		names += fmt.Sprintf(", and %d older ones", len(retired)-maxNamed)
	}
	return "Donors give up old versions where they need the room, so your file may be the only copy of these. " +
		fmt.Sprintf("Keep it until you run `kestrel discard`: %s.", names)
}

func discardAdvice(old oldVersions) string {
	advice := "Put the old files back at their paths, add disk, or run `kestrel discard`. " +
		"That gives up the last copies of every old version whose file is gone or has changed, here or on its web server. " +
		fmt.Sprintf("These are gone: %s.", nameVersions(old.fileless))
	if len(old.sampled) > 0 {
		advice += fmt.Sprintf(" These look whole, but would lose any part that has changed: %s.", nameVersions(old.sampled))
	}
	return advice
}

func nameVersions(models []catalog.Model) string {
	var names []string
	for _, m := range models {
		names = append(names, fmt.Sprintf("%s@%.12s", m.Name, m.Manifest))
	}
	return strings.Join(names, ", ")
}

func totalBytes(models []catalog.Model) (bytes int64) {
	for _, m := range models {
		bytes += m.Bytes
	}
	return bytes
}
