package test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorWithCopiesStartsAlthoughItOffersMoreThanItsDisk(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	donor := m.daemon("donate", "--disk", "10MB")
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	donor.stop()
	awaitPage(t, m.daemon("donate", "--disk", "1EB"), "/ui/state", `"cap_bytes":1000000000000000000`)
}
