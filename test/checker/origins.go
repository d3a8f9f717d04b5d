//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// proofLife is how long an anchor's proof can justify a deletion.
const proofLife = 30 * time.Second

// An origin is a file that the operator has published. While the seed or the web server has it, it is an anchor: its proof
// lets a donor delete a copy, even the last that any donor has of a retired version.
type origin struct {
	// source is the path or the URL that was published, and path is where the file lies.
	source, path string
	manifest     []byte
	removed      bool
	// disowned means that a stolen key could have signed the source, so that donors no longer ask the web server for a proof.
	disowned bool
}

func (o *origin) onWeb() bool { return o.source != o.path }

// placeInManifest returns where a manifest has a slice's hash, with which the slice's name begins, or -1.
func placeInManifest(manifest []byte, slice string) int {
	digits, _, _ := strings.Cut(slice, "-")
	hash, _ := hex.DecodeString(digits)
	return bytes.Index(manifest, hash)
}

// noteOrigin tells the census that the operator has just published a model. Its manifest is the one that is new.
func (s *swarm) noteOrigin(model, source string) {
	path := source
	if name, onWeb := strings.CutPrefix(source, s.web.url("")); onWeb {
		path = filepath.Join(s.dir, "disks", name)
	}
	manifests, err := filepath.Glob(filepath.Join(s.seed.dir, "operator", "models", "*.manifest"))
	s.must(err)
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	for _, name := range manifests {
		if s.census.origins[name] == nil {
			manifest, err := os.ReadFile(name)
			s.must(err)
			s.census.origins[name] = &origin{source: source, path: path, manifest: manifest}
			if model == sideModel {
				s.census.listedSide = s.census.origins[name]
			}
		}
	}
}

// removeSideOrigin deletes the side model's published file, just before its version is retired. The donors' copies are then
// the only ones, and the last must stay.
func (s *swarm) removeSideOrigin() {
	s.look()
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	if o := s.census.listedSide; !o.removed {
		s.must(os.Remove(o.path))
		o.removed = true
	}
}

// disownOrigins tells the census that the operator has answered a theft.
func (s *swarm) disownOrigins() {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	for _, o := range s.census.origins {
		o.disowned = true
	}
}

// setFileAway tells the census that a published file has been moved away, or is about to be put back.
func (s *swarm) setFileAway(path string, away bool) {
	s.look()
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	for _, o := range s.census.origins {
		if o.path == path {
			o.removed = away
		}
	}
}

// setSeedAway tells the census that the seed has been stopped for longer than any random fault lasts, or is about to return.
func (s *swarm) setSeedAway(away bool) {
	s.look()
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	s.census.seedLeftAt = time.Time{}
	if away {
		s.census.seedLeftAt = time.Now()
	}
}

// onOrigin reports whether the seed or the web server can have proved a slice. The caller holds the census's lock.
func (s *swarm) onOrigin(slice string) bool {
	// Only a retired slice can be on its way out when a trial takes the seed away.
	seedWasThere := s.census.seedLeftAt.IsZero() || (s.isPassing(slice) && time.Since(s.census.seedLeftAt) < proofLife)
	return s.census.anyOrigin(slice, func(o *origin) bool { return o.onWeb() || seedWasThere })
}

// anyOrigin reports whether some published file that still exists has a slice, and fits. The caller holds the lock.
func (c *census) anyOrigin(slice string, fits func(*origin) bool) bool {
	for _, o := range c.origins {
		if !o.removed && fits(o) && placeInManifest(o.manifest, slice) >= 0 {
			return true
		}
	}
	return false
}
