package publish

import (
	"bytes"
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

// announcedFile, in the history, lists the manifests in the last catalogue that a seed has taken from this folder. It is kept
// here, because the seed's and the tracker's own folders may come back from an older disk.
const announcedFile = "announced.json"

// Servable returns the catalogue that a seed is to announce for a snapshot. That is the snapshot's own, unless it replaces a model
// with one whose files are away. It is then an interim one, and the error says what waits.
//
// To hold back a version that the swarm has already had would undo a replacement. So a version waits only if nobody else can have
// announced it: the seed is the only one, the folder is no copy, and neither the folder's record nor any node's catalogue has it.
func (f *Folder) Servable(s Snapshot, seed wire.PeerID) (envelope []byte, waiting error) {
	var announced []manifest.Hash
	path := filepath.Join(f.dir, historyDir, announcedFile)
	record, _ := os.ReadFile(path)
	_ = json.Unmarshal(record, &announced) // Without the record, the nodes' catalogues decide.
	var away []manifest.Hash
	for _, m := range s.Catalog.Models {
		if !slices.Contains(announced, m.Manifest) && !s.hasFilesOf(m) {
			away = append(away, m.Manifest)
		}
	}
	envelope = s.Envelope
	if len(away) > 0 && slices.Equal(s.Catalog.Seeds, []wire.PeerID{seed}) && !f.MayBeOld() {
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
	served := slices.DeleteFunc(c.All(), func(m catalog.Model) bool {
		return c.IsStaged(m.ID()) && !slices.Contains(announced, m.Manifest) && !s.hasFilesOf(m)
	})
	announced = nil
	for _, m := range served {
		announced = append(announced, m.Manifest)
	}
	if text, _ := json.Marshal(announced); !bytes.Equal(text, record) {
		_ = durable.WriteFile(path, text, 0o644) // A seed may have the folder only to read, and then signs nothing either.
	}
	return envelope, waiting
}

// hasFilesOf reports whether a model's records are sound, and each of its files is there at its full size.
func (s Snapshot) hasFilesOf(m catalog.Model) bool {
	i := slices.IndexFunc(s.Sources, func(source *Source) bool { return source.Manifest.Hash() == m.Manifest })
	if i < 0 {
		return false
	}
	source := s.Sources[i]
	for part, path := range source.Paths {
		file, err := os.Open(path)
		if err != nil {
			return false
		}
		info, err := file.Stat()
		_ = file.Close() // It was only opened.
		if err != nil || info.Size() < source.Manifest.FileBytes()[part] {
			return false
		}
	}
	return true
}
