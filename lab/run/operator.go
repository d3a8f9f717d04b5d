//go:build linux

package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/webserver"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// operator does what the person who runs a swarm would: it holds the models'
// files and the signing key, and publishes.
type operator struct {
	invite catalog.Invite
	// manifests holds the manifest of each of the scenario's models.
	manifests []*manifest.Manifest
	// profiles holds the usage profile of each of the scenario's models. An entry is zero if its model has none.
	profiles []popularity.Profile
	// urls holds the URL of each of the scenario's models. It is nil unless they are on a web server.
	urls   []string
	shared *site
	// own holds a separate copy of the operator's files for each seed whose files an event may corrupt, by node ID.
	own map[int]*site
}

// site is an operator's folder, with the files that its seeds serve from.
type site struct {
	dir    string
	folder *publish.Folder
	// files holds the path of the GGUF file of each of the scenario's models.
	files []string
}

func (s *site) folderDir() string { return filepath.Join(s.dir, "operator") }

// generate writes the plan's models, which is all that the reference needs.
func (s *swarm) generate(dir string) (*site, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := workload.Generate(s.plan, dir)
	return &site{dir: dir, files: files}, err
}

// newOperator sets up the swarm's catalogue at shared, slices all the models, and
// publishes those that are due before the clock starts.
func (s *swarm) newOperator(ctx context.Context, shared *site) (*operator, error) {
	if s.Links == member.VirtualLinks {
		defer s.seedKeys()()
	}
	trackers, seeds, err := s.catalogNodes()
	if err != nil {
		return nil, err
	}
	o := &operator{shared: shared, own: map[int]*site{}}
	shared.folder, err = publish.Init(shared.folderDir(), trackers, seeds, s.seedAddrs()...)
	if err != nil {
		return nil, err
	}
	if err := shared.folder.TrustEveryone(true); err != nil {
		return nil, err
	}
	o.invite, err = shared.folder.Invite()
	if err != nil {
		return nil, err
	}
	for _, h := range s.nodes {
		if h.Role == scenario.Seed && s.mayHit(scenario.Rot, h) {
			o.own[h.ID], err = shared.clone(h.dir + ".site")
			if err != nil {
				return nil, err
			}
		}
	}
	o.profiles = make([]popularity.Profile, len(shared.files))
	if s.UsageProfile {
		o.profiles, err = workload.Profiles(ctx, s.plan, shared.files)
		if err != nil {
			return nil, err
		}
	}
	s.record.Profile = slices.ContainsFunc(o.profiles, popularity.Profile.Exists)
	o.manifests = make([]*manifest.Manifest, len(shared.files))
	for i, m := range s.plan.Scenario.Models {
		cut := publish.Options{ChunkBytes: plan.ChunkBytes(s.ChunkKiB, m.SliceMB, s.plan.Scenario.Scale)}
		for _, site := range o.sites() {
			o.manifests[i], err = site.folder.Slice(ctx, site.files[i], cut)
			if err != nil {
				return nil, fmt.Errorf("model %q: %w", m.Name, err)
			}
		}
		if s.plan.Scenario.Web {
			server := s.nodes[slices.IndexFunc(s.nodes, func(h *host) bool { return h.Role == scenario.Seed })]
			o.urls = append(o.urls, webserver.URL(seeds[0], s.fabric.Listen(server.ID), shared.files[i]))
		}
		if !m.Published.Timed {
			if err := o.publish(i); err != nil {
				return nil, err
			}
		}
	}
	return o, nil
}

// catalogNodes makes the keys of the trackers and seeds, which the catalogue names.
func (s *swarm) catalogNodes() (trackers []wire.Peer, seeds []wire.PeerID, err error) {
	for _, h := range s.nodes {
		if h.Role != scenario.Tracker && h.Role != scenario.Seed {
			continue
		}
		id, err := node.Identity(h.dir)
		if err != nil {
			return nil, nil, err
		}
		if h.Role == scenario.Seed {
			seeds = append(seeds, id)
			continue
		}
		addrs := []string{s.fabric.Listen(h.ID).String()}
		trackers = append(trackers, wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: addrs})
	}
	return trackers, seeds, nil
}

// seedAddrs returns where the seeds listen, in the order of the catalogue.
func (s *swarm) seedAddrs() (addrs []string) {
	for _, h := range s.nodes {
		if h.Role == scenario.Seed {
			addrs = append(addrs, s.fabric.Listen(h.ID).String())
		}
	}
	return addrs
}

// mayHit reports whether any event does that to the host's group.
func (s *swarm) mayHit(do scenario.Action, h *host) bool {
	return slices.ContainsFunc(s.plan.Scenario.Events, func(e scenario.Event) bool { return e.Do == do && e.Who == h.Group })
}

func (s *site) clone(dir string) (*site, error) {
	clone := &site{dir: dir}
	for _, path := range s.files {
		clone.files = append(clone.files, filepath.Join(dir, filepath.Base(path)))
	}
	if err := copyTree(dir, s.dir); err != nil {
		return nil, err
	}
	var err error
	clone.folder, err = publish.Open(clone.folderDir())
	return clone, err
}

func (o *operator) sites() []*site { return append(slices.Collect(maps.Values(o.own)), o.shared) }

func (o *operator) siteOf(seed int) *site { return cmp.Or(o.own[seed], o.shared) }

// publish signs the scenario's i'th model into the catalogue.
func (o *operator) publish(i int) (err error) {
	for _, site := range o.sites() {
		if o.urls != nil {
			err = errors.Join(err, site.folder.AddURL(o.manifests[i], o.urls[i]))
		} else {
			err = errors.Join(err, site.folder.Add(o.manifests[i], o.profiles[i]))
		}
	}
	return err
}

// stage has donors copy the scenario's i'th model, until publish releases it.
func (o *operator) stage(i int) (err error) {
	var address string
	if o.urls != nil {
		address = o.urls[i]
	}
	for _, site := range o.sites() {
		err = errors.Join(err, site.folder.Stage(o.manifests[i], o.profiles[i], address))
	}
	return err
}

// manifestOf returns the manifest of a chatter's model. It is named after its
// file, since a scenario may use names that a catalogue would refuse.
func (s *swarm) manifestOf(h *host) *manifest.Manifest {
	return s.operator.manifests[slices.IndexFunc(s.plan.Scenario.Models, func(m scenario.Model) bool { return m.Name == h.Chat.Model })]
}

// places says where a seed keeps each slice.
func (o *operator) places(seed int) (places []place) {
	for i, m := range o.manifests {
		for slice := range m.Len() {
			e := m.Extents(slice)[0]
			places = append(places, place{o.siteOf(seed).files[i], e.Offset, e.Length})
		}
	}
	return places
}
