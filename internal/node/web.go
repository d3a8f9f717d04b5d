package node

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// webWaitsFile, in a node's folder, has the times before which web servers have asked not to be called.
	webWaitsFile = "web-waits.json"
	// localTrackerFile, in a swarm's folder, has what a localTracker remembers.
	localTrackerFile = "local-tracker"
)

// webClient returns the client that downloads from models' web servers.
func (p *Peer) webClient() *httprange.Client {
	if p.cfg.Sibling != nil {
		return p.cfg.Sibling.web
	}
	waitFiles := []string{filepath.Join(p.cfg.DataDir, webWaitsFile)}
	if p.cfg.SiblingDir != "" {
		waitFiles = append(waitFiles, filepath.Join(p.cfg.SiblingDir, webWaitsFile))
	}
	client := httprange.NewClient(httprange.Config{
		Permit: p.permitWebServer, Halted: p.Paused, Hub: httprange.HubFromEnvironment(), WaitFiles: waitFiles, Transport: p.cfg.WebEdge,
		Verifies: true, TrustProxy: p.cfg.TrustProxy,
	})
	p.own(client)
	return client
}

// webOrigins returns the listed models that were published at a web server.
func (p *Peer) webOrigins() []webseed.Origin {
	return webOrigins(p.metadata.Catalog(), p.metadata.Models())
}

func webOrigins(listed catalog.Catalog, models []*manifest.Manifest) (origins []webseed.Origin) {
	for _, m := range models {
		if entry, _ := listed.Model(m.ID()); entry.URL != "" {
			origins = append(origins, webseed.Origin{Name: entry.Name, Model: m, Address: entry.URL})
		}
	}
	return origins
}

// CheckWebServers asks the web servers of an operator's models whether they still have them. It returns, by the model's
// name, nil or what is wrong.
func CheckWebServers(ctx context.Context, folder *publish.Folder) map[string]error {
	snapshot, _ := folder.Snapshot() // That leaves out the models whose records are damaged, which the seed reports.
	var models []*manifest.Manifest
	for _, source := range snapshot.Sources {
		models = append(models, source.Manifest)
	}
	client := httprange.NewClient(httprange.Config{Hub: httprange.HubFromEnvironment(), Verifies: true})
	defer client.Close()
	results := make(map[string]error)
	var mu sync.Mutex
	var checks sync.WaitGroup
	for _, origin := range webOrigins(snapshot.Catalog, models) {
		checks.Go(func() {
			err := origin.Probe(ctx, client)
			mu.Lock()
			defer mu.Unlock()
			results[origin.Name] = err
		})
	}
	checks.Wait()
	return results
}

// WebProblems returns a sentence for each model whose web server no longer gives it.
func (s *Seed) WebProblems() []string { return s.webWatch.Problems() }

// permitWebServer allows an address in the machine's own network only if the swarm's trackers are there too. The invite must
// say so, since the user chose that. And one must really have answered there, since anybody can write such an invite.
func (p *Peer) permitWebServer(ip netip.Addr) error {
	if httprange.IsStandIn(ip) {
		return nil
	}
	invited := addrsOf(p.cfg.Invite.Trackers)
	return cmp.Or(httprange.Beside(invited)(ip), httprange.Beside(strings.Fields(p.localTracker.address()))(ip))
}

func addrsOf(trackers []wire.Peer) (addrs []string) {
	for _, t := range trackers {
		addrs = append(addrs, t.Addrs...)
	}
	return addrs
}

// localTracker remembers the last address in the machine's own network at which one of the swarm's trackers has answered.
// It is safe for concurrent use.
type localTracker struct {
	path string
	// invited lists the trackers of the invite. Those that the operator has added since do not count.
	invited []wire.Peer
	// met is nil until a tracker has answered this process at such an address.
	met atomic.Pointer[string]
}

func (l *localTracker) answeredAt(id wire.PeerID, from netip.AddrPort) {
	isInvited := slices.ContainsFunc(l.invited, func(t wire.Peer) bool { return t.ID == id })
	isLocal := errors.Is(httprange.Beside(nil)(from.Addr()), httprange.ErrForbidden)
	address := from.String()
	if isInvited && isLocal && address != l.address() {
		l.met.Store(&address)
		_ = durable.WriteFile(l.path, []byte(address), 0o600) // Without the file, a tracker must answer the next process too.
	}
}

func (l *localTracker) address() string {
	if met := l.met.Load(); met != nil {
		return *met
	}
	saved, _ := os.ReadFile(l.path) // The file is missing if no tracker has ever answered there.
	return string(saved)
}
