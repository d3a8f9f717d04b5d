package publish

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// announcedFile, in the history, lists the released versions in the last catalogue that a seed has taken from this folder. It is kept
// here, because the seed's and the tracker's own folders may come back from an older disk.
const announcedFile = "announced.json"

// Servable returns the catalogue that a seed is to announce for a snapshot. That is the snapshot's own, unless it replaces a model
// with one whose files are away. It is then an interim one, and the error says what waits.
//
// To hold back a version that the swarm has already had would undo a replacement. So a version waits only if nobody else can have
// announced it: the seed is the only one, no other copy of the folder has had it, and neither the folder's record nor any node's
// catalogue has it. The function hasFiles tells whether the seed has found a version's files.
func (f *Folder) Servable(s Snapshot, seed wire.PeerID, hasFiles func(manifest.Hash) bool) (envelope []byte, waiting error) {
	announced, recorded := f.announced()
	own := f.ownProvenance()
	var away []manifest.Hash
	for _, m := range s.Catalog.Models {
		onlyHere := !own.Unconfirmed || slices.Contains(own.Released, m.Manifest)
		if onlyHere && !slices.Contains(announced, m.Manifest) && !s.canServe(m, hasFiles) {
			away = append(away, m.Manifest)
		}
	}
	envelope = s.Envelope
	if len(away) > 0 && slices.Equal(s.Catalog.Seeds, []wire.PeerID{seed}) {
		// A version that was published after the snapshot waits too, since the seed has yet to open its files.
		mustWait := func(m catalog.Model) bool {
			return slices.Contains(away, m.Manifest) || !hasHeardOf(s.Catalog, m)
		}
		// If no interim catalogue can be signed, the other changes go out with the rest, since one may be a ban.
		if interim, heldBack, err := f.interim(mustWait); err == nil && heldBack != nil {
			envelope = interim
			waiting = fmt.Errorf("the swarm keeps the earlier version of %s until the new one's files are back", strings.Join(heldBack, " and "))
		}
	}

	c, _ := catalog.Inspect(envelope) // The folder has signed it.
	if released := manifestsOf(c.Models); !recorded || !slices.Equal(released, announced) {
		text, _ := json.Marshal(released)
		// A seed may have the folder only to read, and then signs nothing either.
		_ = durable.WriteFile(filepath.Join(f.dir, historyDir, announcedFile), text, 0o644)
	}
	return envelope, waiting
}

// announced returns what announcedFile lists, and whether that could be read. Without it, the nodes' catalogues decide.
func (f *Folder) announced() (versions []manifest.Hash, recorded bool) {
	text, _ := os.ReadFile(filepath.Join(f.dir, historyDir, announcedFile))
	err := json.Unmarshal(text, &versions)
	return versions, err == nil
}

// canServe reports whether a model's records are sound, and the seed has any files that it needs.
func (s Snapshot) canServe(m catalog.Model, hasFiles func(manifest.Hash) bool) bool {
	hasRecords := slices.ContainsFunc(s.Sources, func(source *Source) bool { return source.Manifest.Hash() == m.Manifest })
	return hasRecords && (m.URL != "" || hasFiles(m.Manifest))
}
