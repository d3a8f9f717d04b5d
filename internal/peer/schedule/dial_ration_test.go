package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAScarceMissIsNotHeldToTheRationOfDials(t *testing.T) {
	const slices, holders = 4, 60
	for name, c := range map[string]struct {
		class      wire.Class
		allDialled bool
	}{
		"a chat waits for the slices": {wire.ClassDemand, true},
		"a pull does":                 {wire.ClassPrefetch, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChatter(t)
			for i := range holders {
				p := n.addPeer("busy and slow")
				p.has[i%slices] = true
				p.uplink.chunksPerS = 1
				p.load = 0.8
			}
			for index := range slices {
				n.Want(ref(index), c.class)
			}
			n.run(1500*time.Millisecond, never)
			dialled := len(n.where(func(p *peer) bool { return p.dialled }))
			if (dialled == holders) != c.allDialled {
				t.Errorf("%d of %d holders were dialled", dialled, holders)
			}
		})
	}
}
