package publish

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A projector has an entry of its own, but is part of the versions that name it. It is signed in one change with its model, and
// stays listed for as long as some version needs it.

// A Pending is a projector that has been hashed, and waits to be signed with its model. See Options.Defer.
type Pending struct {
	edit func(*draft) error
	// end is told whether the projector has been signed.
	end    func(signed bool)
	signed bool
}

// Close releases the projector's files.
func (p *Pending) Close() {
	if p.end != nil {
		p.end(p.signed)
	}
}

// signModel makes the edit that publishes a model, and then calls end, unless opts defer both.
func signModel(f *Folder, opts Options, edit func(*draft) error, end func(signed bool)) error {
	if opts.Defer != nil {
		*opts.Defer = Pending{edit: edit, end: end}
		return nil
	}
	err := f.update(func(d *draft) error {
		if opts.With != nil {
			if err := opts.With.edit(d); err != nil {
				return err
			}
		}
		if err := edit(d); err != nil {
			return err
		}
		return d.checkKeepsProjectors()
	})
	if opts.With != nil {
		opts.With.signed = err == nil
	}
	end(err == nil)
	return err
}

// ProjectorName returns the name of a version's projector, or "" if it has none.
func ProjectorName(m catalog.Model) string {
	name, _, _ := strings.Cut(m.Facts.Projector, "@")
	return name
}

// isProjectorOf reports whether a version names exactly this projector.
func isProjectorOf(projector, m catalog.Model) bool {
	name, version, named := strings.Cut(m.Facts.Projector, "@")
	return named && name == projector.Name && strings.HasPrefix(projector.Manifest.String(), version)
}

func hasProjectorOf(c catalog.Catalog, m catalog.Model) bool {
	return slices.ContainsFunc(c.Models, func(projector catalog.Model) bool { return isProjectorOf(projector, m) })
}

// checkKeepsProjectors returns an error if the draft has put something in the place of a projector that a listed version needs, or a
// projector in the place of a model.
func (d *draft) checkKeepsProjectors() error {
	for _, m := range d.All() {
		was, replaces := d.parent.Named(m.Name)
		if replaces && m.Facts.Purpose == gguf.Projecting && was.Facts.Purpose != gguf.Projecting && was.Manifest != m.Manifest {
			return fmt.Errorf("nothing was published, because the projector would replace the model %s; give your model another --name", m.Name)
		}
		if m.Facts.Projector != "" && hasProjectorOf(d.parent, m) && !hasProjectorOf(d.Catalog, m) {
			return fmt.Errorf("nothing was published, because that would replace %s, by which %s sees pictures", ProjectorName(m), m.Name)
		}
	}
	return nil
}

// withdrawSpareProjectors takes out the projectors that no version needs any more.
// A replaced one does, since conversations go on with it.
func (d *draft) withdrawSpareProjectors() {
	isProjector := func(m catalog.Model) bool { return m.Facts.Purpose == gguf.Projecting }
	if !slices.ContainsFunc(d.Models, isProjector) {
		return
	}
	users := d.All()
	for _, m := range slices.Concat(d.parent.Models, d.folder.names.unlistedEntries()) {
		if _, retired := d.RetiredVersion(m.Manifest); m.Facts.Projector != "" && (retired || d.parent.IsReleased(m.ID())) && d.HasSuccessor(m.Name, m.Manifest, d.parent.Version) {
			users = append(users, m)
		}
	}
	for _, projector := range slices.Clone(d.Models) {
		isUsedBy := func(m catalog.Model) bool { return isProjectorOf(projector, m) }
		if isProjector(projector) && d.parent.IsReleased(projector.ID()) && !slices.ContainsFunc(users, isUsedBy) {
			d.unlist(projector.Name)
		}
	}
}

// rejoinProjectors gives each version of a join its projector, if every side that lists the version has that. Their names are settled apart.
func rejoinProjectors(d *draft, sides []catalog.Catalog) {
	for _, m := range d.All() {
		if m.Facts.Projector == "" || hasProjectorOf(d.Catalog, m) {
			continue
		}
		listing := slices.DeleteFunc(slices.Clone(sides), func(side catalog.Catalog) bool {
			_, listed := side.Model(m.ID())
			return !listed
		})
		if len(listing) == 0 || slices.ContainsFunc(listing, func(side catalog.Catalog) bool { return !hasProjectorOf(side, m) }) {
			continue
		}
		projector, _ := listing[0].Named(ProjectorName(m))
		inTheWay, taken := d.Named(projector.Name)
		isNeeded := slices.ContainsFunc(d.All(), func(other catalog.Model) bool { return isProjectorOf(inTheWay, other) })
		if taken && (isNeeded || inTheWay.Facts.Purpose != gguf.Projecting) {
			d.conflicts = append(d.conflicts, fmt.Sprintf("%s@%.12s cannot see pictures, since the other side uses the name %s. Publish it again with --mmproj.", m.Name, m.Manifest, projector.Name))
			continue
		}
		d.unlist(projector.Name)
		d.Models = append(d.Models, projector)
	}
}

// withPartners returns some versions with the projectors that c lists for them, and with the models of those that are projectors.
func withPartners(c catalog.Catalog, versions []manifest.Hash) []manifest.Hash {
	for _, m := range c.Models {
		if m.Facts.Projector == "" {
			continue
		}
		if projector, _ := c.Named(ProjectorName(m)); slices.Contains(versions, m.Manifest) || slices.Contains(versions, projector.Manifest) {
			versions = union(versions, m.Manifest, projector.Manifest)
		}
	}
	return versions
}
