package volunteer

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/child"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Backend returns what the chat APIs need of this process. Listing the models uses a node that is already running,
// if that knows them all. Any other request calls chatter, which a donor answers by starting its chatter.
func (p *Process) Backend(running monitor.Nodes, chatter func() (*node.Chatter, error)) api.Backend {
	return presets.Offer(backend{running, chatter, p.cfg.Log, p.chattersModels, p.llamaConfig}, p.cfg.Dir.PresetsFile())
}

type backend struct {
	running monitor.Nodes
	chatter func() (*node.Chatter, error)
	log     *slog.Logger
	// chattersModels reads the manifests of the models that the chatter has used, without starting it.
	chattersModels func() []*manifest.Manifest
	llamaConfig    func() llama.Config
}

// AsRunHere returns a model with the context and the sight that it has on this machine, or would have if it were loaded. Its
// context is zero if that is unknown.
func AsRunHere(m inventory.Model, cfg llama.Config, isModel func(name string) bool) inventory.Model {
	m.Facts.Sees = m.Facts.Sees && cfg.CanShowPictures()
	m.ContextTokens = m.Running.ContextTokens
	if m.Engine != manifest.EngineLlama || m.ContextTokens > 0 {
		return m
	}
	settings := cfg.SettingsFor(m.Name, isModel)
	m.ContextTokens = settings.ContextTokens
	if memoryBytes := chatter.MemoryBytes(); memoryBytes > 0 {
		m.ContextTokens = child.ExpectedContext(m.Facts, m.DenseBytes, m.Bytes, memoryBytes, settings)
	}
	return m
}

func (p *Process) llamaConfig() llama.Config {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cfg.NodeConfig(wire.Chatter).Llama
}

func (p *Process) chattersModels() []*manifest.Manifest {
	p.mu.Lock()
	root := p.cfg.Invite.Root
	p.mu.Unlock()
	// If the manifests cannot be read, the chatter could not list them either.
	models, _ := metadata.InUse(filepath.Join(swarmdir.Find(p.cfg.Dir.Node(wire.Chatter), root), swarmdir.Library))
	return models
}

// lister is the part of a donor or a chatter that lists the swarm's models.
type lister interface {
	List(ctx context.Context) ([]inventory.Model, error)
	Metadata() *metadata.Store
}

func (b backend) List(ctx context.Context) ([]inventory.Model, error) {
	models, err := b.list(ctx)
	models = slices.DeleteFunc(models, inventory.Model.Unreleased)
	cfg := b.llamaConfig()
	isListed := func(name string) bool {
		return slices.ContainsFunc(models, func(m inventory.Model) bool { return m.Name == name && m.Retired == "" })
	}
	for i, m := range models {
		models[i] = AsRunHere(m, cfg, isListed)
	}
	return models, err
}

// Known implements presets.Source.
func (b backend) Known() (refs []string) {
	nodes := b.running()
	known := nodes[len(nodes)-1].(lister).Metadata()
	for _, entry := range known.Catalog().Models {
		refs = append(refs, entry.Name+"@"+inventory.VersionOf(entry.Manifest))
	}
	for _, retired := range known.Retired() {
		refs = append(refs, inventory.FullName(retired.Manifest))
	}
	return refs
}

func (b backend) list(ctx context.Context) ([]inventory.Model, error) {
	nodes := b.running()
	last := nodes[len(nodes)-1] // The last node is the chatter, if one has started.
	models, err := last.(lister).List(ctx)
	if _, isChatter := last.(*node.Chatter); isChatter || err != nil {
		return models, err
	}
	// A donor does not know of a replaced or withdrawn version that only its owner has.
	isUnlisted := func(m *manifest.Manifest) bool {
		return !slices.ContainsFunc(models, func(listed inventory.Model) bool { return listed.Manifest == m.Hash() })
	}
	if slices.ContainsFunc(b.chattersModels(), isUnlisted) {
		if chatter, err := b.chatter(); err == nil {
			return chatter.List(ctx)
		}
	}
	return models, nil
}

func (b backend) Chatter() (api.Chatter, error) { return b.chatter() }

// ChatFailed logs why a chat failed, since a client that has waited long may say only that it was cut off.
func (b backend) ChatFailed(model string, err error) {
	b.log.Warn("a chat failed", "model", model, "error", err)
}
