package chatter

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// A keeper keeps the store, the library and the KeptRecord in agreement on the kept versions. It is safe for concurrent use.
type keeper struct {
	record KeptRecord
	store  *store.Store
	proofs metadata.Proofs

	// mu is held while the record changes.
	mu sync.Mutex
}

// keep makes a version kept. It is called before the first slice is stored, so that no kill leaves saved weights open to eviction.
func (k *keeper) keep(m *manifest.Manifest) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	contents := k.proofs.Of(m.Hash())
	if contents == nil { // The operator has just cancelled the version.
		contents = m.Raw()
	}
	if err := k.record.write(k.store.Dir(), m, contents); err != nil {
		return fmt.Errorf("cannot record that %s is to be kept on this machine: %w", inventory.FullName(m), err)
	}
	k.store.Cache.Keep(m)
	return nil
}

// stopKeeping undoes keep. It is called after the slices have gone, so that a removal which fails leaves them protected.
func (k *keeper) stopKeeping(m *manifest.Manifest) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.record.erase(k.store.Dir(), m); err != nil {
		return fmt.Errorf("cannot record that %s is no longer kept on this machine: %w", inventory.FullName(m), err)
	}
	k.store.Cache.StopKeeping(m)
	return nil
}

// matching returns the kept versions, of any swarm, that match NAME or NAME@VERSION.
func (k *keeper) matching(model string) []*manifest.Manifest {
	name, version, namesOne := strings.Cut(model, "@")
	return slices.DeleteFunc(slices.Clone(k.store.Cache.Kept()), func(m *manifest.Manifest) bool {
		return m.Name() != name || (namesOne && !inventory.IsVersion(m.Hash(), version))
	})
}

// mend gives the library the kept versions that it has lost, and then writes again each file of the record that is lost, damaged or
// older than the library. What fails is tried again next time.
func (k *keeper) mend() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range k.store.Cache.Kept() {
		_, recorded := k.record.contents(k.store.Dir(), m.Hash().String())
		if !bytes.Equal(recorded, k.proofs.Of(m.Hash())) {
			k.proofs.Restore(recorded)
		}
		proof := k.proofs.Of(m.Hash())
		if proof == nil { // The version is another swarm's.
			proof = recorded
		}
		paths := k.record.paths(k.store.Dir(), m.Hash().String())
		if mayBeBareMountPoint := !slices.ContainsFunc(m.HashesOf(allSlices(m)), k.store.Has); mayBeBareMountPoint {
			paths = paths[1:]
		}
		for _, path := range paths {
			if had, _ := durable.ReadFile(path); proof != nil && !bytes.Equal(had, proof) {
				_ = writeRecord(path, proof)
			}
		}
	}
}

// keepMending calls mend after each new catalogue, until ctx ends.
func (k *keeper) keepMending(ctx context.Context) {
	var mendedVersion uint64
	for catalog := range k.proofs.Store.Watch(ctx) {
		if catalog.Version != mendedVersion {
			mendedVersion = catalog.Version
			k.mend()
		}
	}
}
