package pager_test

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// The companion here is the model's own file, all of whose slices then count as passing ones.
func TestACompanionPassesThroughTheRoomBesideTheDenseWeights(t *testing.T) {
	s := newSwarm(t, 4)
	model := s.pager(t)
	leave, err := model.Admit(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer leave()
	defer acquire(t, model, s.manifest.DenseSlices()...)()
	companion, err := model.Companion(s.manifest)
	if err != nil {
		t.Fatal(err)
	}
	for left := []int{1, 2, 3, 4, 5, 6, 7, 8}; len(left) > 0; {
		group, release, err := engine.AcquireFirst(companion, left, func(group []int) (func(), error) { return companion.Acquire(t.Context(), group) })
		if err != nil {
			t.Fatalf("with %v left: %v", left, err)
		}
		release()
		left = left[len(group):]
	}
	s.store.Room.SetLimits(sliceBytes*3/2, 0)
	if _, err := model.Companion(s.manifest); err == nil || !strings.Contains(err.Error(), "is too small") {
		t.Errorf("with no room for one slice: %v", err)
	}
}
