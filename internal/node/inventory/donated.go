package inventory

import (
	"context"
	"encoding/json"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// saveSentEvery is how much of a donor's count of uploads a crash may lose.
const saveSentEvery = 15 * time.Second

// A Donated says how much of one version of a model a donor holds, and has sent.
type Donated struct {
	Name      string `json:"name"`
	Version   string `json:"version"`
	Slices    int    `json:"slices"`
	Bytes     int64  `json:"bytes"`
	SentBytes int64  `json:"sent_bytes"`
}

// DonatedOf returns those of some versions of which a donor holds or has sent anything.
func DonatedOf(versions []*manifest.Manifest, held iter.Seq[manifest.Slice], sent map[manifest.ModelID]int64) []Donated {
	donated := make([]Donated, len(versions))
	for i, m := range versions {
		donated[i] = Donated{Name: m.Name(), Version: VersionOf(m.Hash()), SentBytes: sent[m.ID()]}
	}
	for slice := range held {
		for i, m := range versions {
			if m.Contains(slice.Hash) {
				donated[i].Slices++
				donated[i].Bytes += int64(slice.Bytes)
			}
		}
	}
	return slices.DeleteFunc(donated, func(d Donated) bool { return d.Slices == 0 && d.SentBytes == 0 })
}

// Sent counts the weights that a node has uploaded of each version. The zero value is ready for concurrent use.
type Sent struct {
	mu    sync.Mutex
	bytes map[manifest.ModelID]int64
}

// Add counts an upload.
func (s *Sent) Add(model manifest.ModelID, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes == nil {
		s.bytes = make(map[manifest.ModelID]int64)
	}
	s.bytes[model] += bytes
}

// Counts returns a copy of the counts.
func (s *Sent) Counts() map[manifest.ModelID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.bytes)
}

// KeepIn adds the counts in a file, and then saves them there as they change, until ctx ends. They are only for show, so errors are ignored.
func (s *Sent) KeepIn(ctx context.Context, path string) {
	saved := ReadSent(path)
	for model, bytes := range saved {
		s.Add(model, bytes)
	}
	for running := true; running; {
		running = ctxtime.Sleep(ctx, saveSentEvery)
		if counts := s.Counts(); !maps.Equal(counts, saved) {
			text, _ := json.Marshal(counts)
			if durable.WriteFile(path, text, 0o600) == nil {
				saved = counts
			}
		}
	}
}

// ReadSent returns the counts that KeepIn has saved, or none.
func ReadSent(path string) (counts map[manifest.ModelID]int64) {
	text, _ := os.ReadFile(path)
	_ = json.Unmarshal(text, &counts)
	return counts
}
