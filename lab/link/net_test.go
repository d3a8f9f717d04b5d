//go:build linux

package link

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func TestEmulatedLinksRefuseLoss(t *testing.T) {
	p := testPlan(1, home(1, 1))
	p.Scenario.Groups = []scenario.Group{{Links: []scenario.Link{{LossPercent: new(0.5)}}}}
	if _, err := Create(filepath.Join(t.TempDir(), "links"), p); err == nil {
		t.Error("emulated links took a scenario with loss")
	}
}
