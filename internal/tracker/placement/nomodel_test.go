package placement_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAStatusBetweenTheLastWithdrawalAndTheNextTickAsksForNoDisk(t *testing.T) {
	x := index.New(rand.New(rand.NewPCG(1, 1)))
	x.SetModels(indextest.Model{Slices: 4, SliceBytes: 1000})
	policy := placement.DefaultPolicy()
	policy.KeepsSurplus = true
	if lack := policy.Lack(x, 0); lack != (wire.Lack{}) {
		t.Errorf("a swarm with no model lacks %+v", lack)
	}
}
