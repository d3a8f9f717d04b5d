package donor

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOrdersAreLeftOnlyToDonorsThatCanAndDoTakeThem(t *testing.T) {
	a, b, other := wire.PeerID{1}, wire.PeerID{2}, wire.PeerID{3}
	x, y := manifest.Ref{Index: 1}, manifest.Ref{Index: 2}
	type holders = map[manifest.Ref][]wire.PeerID
	c := decliner{sparers: []wire.PeerID{a, b}}
	for _, step := range []struct {
		name     string
		ordered  manifest.Ref
		holders  holders
		at       time.Duration
		declines bool
	}{
		{"two cannot make three copies", x, nil, 0, false},
		{"both have it already", x, holders{x: {a, b}}, 0, false},
		{"one can make the third copy", x, holders{x: {a, other}}, 0, true},
		{"it has not", y, holders{x: {a, other}, y: {other}}, time.Second, false},
		{"somebody else had to", y, holders{x: {a, other, {4}}, y: {other}}, time.Second, false},
		{"it has", y, holders{x: {a, b, other}, y: {other}}, time.Second, true},
		{"a failure is forgotten", x, holders{x: {other}}, time.Second + maxWithholding, true},
	} {
		if got := c.declines([]manifest.Ref{step.ordered}, step.holders, time.Time{}.Add(step.at)); got != step.declines {
			t.Errorf("%s: declining is %v", step.name, got)
		}
	}
}
