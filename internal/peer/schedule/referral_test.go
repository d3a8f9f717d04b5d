package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASeedRefersNoChatToANetworkThatItThrottles(t *testing.T) {
	whole := func(index uint32) wire.Ask {
		return wire.Ask{Ref: manifest.Ref{Index: index}, Chunks: manifest.ChunkRange(0, loneChunks)}
	}
	for name, c := range map[string]struct {
		claim    time.Duration
		referred bool
	}{
		"the idle peer is a little late": {10 * time.Second, true},
		"it claims to be an hour late":   {time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := newHolder()
			l.role = wire.Seed
			*l.upload = *newUploader(l.upload.state, l.upload.wants, l.upload.beforeUpload)
			idle := l.addVolunteer(2, 10*holderChunksPerS, 0)
			chat := l.addVolunteer(3, 1, 0)

			// The idle peer gets its chunks before any calmer chat has given cause to doubt it.
			l.request(idle, c.claim, whole(0))
			l.pass(100 * time.Millisecond)
			l.request(idle, c.claim, whole(2))
			l.request(chat, 0, whole(4))
			l.pass(100 * time.Millisecond)

			l.request(chat, 0, whole(0))
			referred := slices.ContainsFunc(l.sent, func(m wire.Message) bool {
				refusal, ok := m.(*wire.Refuse)
				return ok && refusal.Busy
			})
			if referred != c.referred {
				t.Errorf("referred is %v", referred)
			}
		})
	}
}
