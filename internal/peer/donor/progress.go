package donor

import (
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A progress keeps errands that have the same slices from repeating each other's work. It is safe for concurrent use. An errand that
// runs alone has a nil one.
type progress struct {
	mu sync.Mutex
	// awaited counts the anchors that are being asked for each slice.
	awaited     map[manifest.Hash]int
	proved      map[manifest.Hash]bool
	provedBytes int64
}

func newProgress() *progress {
	return &progress{awaited: make(map[manifest.Hash]int), proved: make(map[manifest.Hash]bool)}
}

// reorder rearranges an errand's samples in place, so that the first batch has none that is proved, and has those that another anchor
// is being asked for only if too few others are left.
func (p *progress) reorder(samples []audit.Sample) []audit.Sample {
	if p == nil {
		return samples
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var free, awaited []audit.Sample
	seen := 0
	for ; seen < len(samples) && len(free) < wire.MaxHashedSpots; seen++ {
		switch s := samples[seen]; {
		case p.proved[s.Slice.Hash]:
		case p.awaited[s.Slice.Hash] > 0:
			awaited = append(awaited, s)
		default:
			free = append(free, s)
		}
	}
	samples = samples[seen-len(free)-len(awaited):]
	copy(samples, slices.Concat(free, awaited))
	return samples
}

// ask notes that an anchor is being asked for a batch, until answered is called with the slices that it has proved.
func (p *progress) ask(batch []audit.Sample) (answered func(proved map[manifest.Hash]bool)) {
	if p == nil {
		return func(map[manifest.Hash]bool) {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range batch {
		p.awaited[s.Slice.Hash]++
	}
	return func(proved map[manifest.Hash]bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, s := range batch {
			hash := s.Slice.Hash
			p.awaited[hash]--
			if proved[hash] && !p.proved[hash] {
				p.proved[hash] = true
				p.provedBytes += int64(s.Slice.Bytes)
			}
		}
	}
}

func (p *progress) isUnproved(hash manifest.Hash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.proved[hash]
}

func (p *progress) bytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.provedBytes
}
