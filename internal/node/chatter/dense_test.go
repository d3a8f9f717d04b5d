package chatter_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestASmallEvictionAfterAPullTakesOnlyExperts(t *testing.T) {
	t.Parallel()
	for name, lower := range map[string]func(u *user, capBytes int64){
		"while it runs": func(u *user, capBytes int64) { u.SetLimits(node.Limits{DiskBytes: capBytes}) },
		"while it is stopped": func(u *user, capBytes int64) {
			u.Close()
			must(0, node.TrimCache(u.cfg.DataDir, u.t.TempDir(), capBytes))(u.t)
			u.cfg.Paused = "offline"
			u.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.fill(u.model)
			lower(u, s.Model.Bytes()/2)
			if u.held(s.Model) == s.Model.Len() {
				t.Error("nothing was evicted")
			}
			for _, i := range s.Model.DenseSlices() {
				if !u.Store().Has(s.Model.Slice(i).Hash) {
					t.Errorf("%s was evicted", s.Model.Describe(i))
				}
			}
		})
	}
}
