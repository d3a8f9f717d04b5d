package chatter

import (
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// A chat program may carry a conversation on after this machine has joined another swarm, whose model of the same name has
// other weights. So the fingerprints that were left in the machine's other swarms are looked up too.

// A record holds the fingerprints that were left in one swarm, and lists that swarm's versions of one model.
type record struct {
	prints   *fingerprints
	versions []string
}

// readOtherSwarms returns the records of the swarms that this machine is not in just now, by the name of the model. No
// reply is added to them while the chatter has its folder locked.
func readOtherSwarms(cfg *Config) map[string][]record {
	byName := make(map[string][]record)
	for _, root := range swarmdir.Swarms(cfg.DataDir, cfg.Metadata.Catalog().Root) {
		dir := swarmdir.Find(cfg.DataDir, root)
		if dir == cfg.SwarmDir {
			continue
		}
		versions := make(map[string][]string)
		models := swarmdir.Manifests(cfg.DataDir, root)
		for _, m := range models {
			versions[m.Name()] = append(versions[m.Name()], inventory.VersionOf(m.Hash()))
		}
		prints := newFingerprints(filepath.Join(dir, swarmdir.Replies), false, cfg.Log)
		if isMarked, _ := continuityOf(dir).check(); isMarked {
			prints.noticeGap(continuityOf(dir), models)
		}
		for name := range versions {
			byName[name] = append(byName[name], record{prints, versions[name]})
		}
	}
	return byName
}

// recognise judges which versions of a model a conversation has used. A version that only another swarm has cannot go on with
// it, and so is never more than a suspect.
func (r resolver) recognise(model string, messages []engine.Message) verdict {
	found := clues(model, messages)
	if found == nil {
		return verdict{}
	}
	var own []string
	for _, m := range r.versions(model) {
		own = append(own, inventory.VersionOf(m.Hash()))
	}
	others := r.otherSwarms()[model]
	v := r.fingerprints.recognise(found, own, others...)
	v.elsewhere = others
	isOwn := func(version string) bool { return slices.Contains(own, version) }
	isAnothers := func(other record) bool {
		return slices.ContainsFunc(v.used, func(version string) bool { return slices.Contains(other.versions, version) })
	}
	if !slices.ContainsFunc(v.used, isOwn) && slices.ContainsFunc(others, isAnothers) {
		v.suspects = v.used
		v.used = nil
	}
	return v
}

// refuseOtherSwarm returns an error if a conversation that would get the version m may have begun with another swarm's.
func (r resolver) refuseOtherSwarm(m *manifest.Manifest, found verdict) error {
	for _, other := range found.elsewhere {
		for _, version := range other.versions {
			ref := m.Name() + "@" + version
			if !slices.Contains(found.suspects, version) || len(r.versions(ref)) > 0 {
				continue
			}
			return engine.Refuse("this conversation may have begun with %s, which is another swarm's model, and a conversation cannot change versions. "+
				"Join that swarm again to go on with it, or give the model as %s for this swarm's. %s",
				ref, Continuing(inventory.FullName(m)), other.prints.adviceOnDoubt(version))
		}
	}
	return nil
}
