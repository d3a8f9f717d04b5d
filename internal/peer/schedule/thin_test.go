package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASourceIsExpectedNoFasterThanTheSlowUplinkThatItHasMeasured(t *testing.T) {
	const uplink = loneChunkBytes / 4
	l := newLone()
	n := l.addVolunteer(2, 0, 0, 1)
	l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
	l.pass(time.Second)
	if n.pendingBytes == 0 {
		t.Fatal("the only holder was not asked")
	}
	l.Receive(n.peer.ID, &wire.Have{UpBytesPerS: uplink})
	if got := l.download.rate(n); got > uplink {
		t.Errorf("it is expected to send %.0f bytes a second, with an uplink of %d", got, uplink)
	}
}
