//go:build unix

package test

import (
	"path/filepath"
	"testing"
)

// A donor that lacks a model's manifest can neither serve its slices nor stand in for the trackers about them.
func TestADonorGetsManifestsWithNoTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	s.seed.kill()
	s.seed = s.operator.daemon("seed")
	donor := s.donor(1)
	eventually(t, "the donor has the manifest", func() bool {
		manifests, err := filepath.Glob(filepath.Join(donor.on.data, "donor", "swarms", "*", "*", "*.manifest"))
		return err == nil && len(manifests) == 1
	})
}
