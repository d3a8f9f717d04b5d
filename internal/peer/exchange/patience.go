package exchange

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DefaultPatience is how long a Fetch goes on without a verified chunk.
const DefaultPatience = 60 * time.Second

const (
	// Patience is counted in ticks, of which a machine that was asleep or paused
	// misses all but one. So it does not give up the moment that it wakes.
	patienceTicks = 30
	// A seed's "busy" counts only this soon after a chunk: by default, 240 s.
	busyTicks = 4 * patienceTicks
	// A chat that has had nothing for this long goes before other chats: by default, after 20 s.
	hurryTicks = patienceTicks / 3
)

// patience decides when a fetch gives up.
type patience struct {
	sinceBytes int // ticks since any, verified or not
	sinceChunk int // ticks since a verified chunk
	sinceHope  int // ticks since a chunk, or since a "busy" that counted
}

func (p *patience) chunkCame() { *p = patience{} }

// unverifiedCame is no reason to wait longer, since a server could send wrong bytes for hours. But
// the fetch is not stuck, and hurrying its other slices would only keep this one from being finished.
func (p *patience) unverifiedCame() { p.sinceBytes = 0 }

func (p *patience) seedBusy() {
	if p.sinceChunk < busyTicks {
		p.sinceHope = 0
	}
}

// tick reports whether patience has run out. The first tick comes early, so it does not count.
func (p *patience) tick() (exhausted bool) {
	p.sinceBytes++
	p.sinceChunk++
	p.sinceHope++
	return p.sinceHope > patienceTicks
}

// hearten passes good news of a slice to the fetches that await it. Pulls and copies queue
// behind whatever is at least as urgent, so they get that news too. A chat gets only its own.
func (x *Exchange) hearten(ref manifest.Ref, news func(*patience)) {
	for _, f := range x.waiting[ref] {
		news(&f.patience)
		for behind := range x.queued {
			if behind.class >= f.class {
				news(&behind.patience)
			}
		}
	}
}

// queues reports whether fetches of a class wait their turn behind others.
func queues(class wire.Class) bool { return class != wire.ClassDemand }
