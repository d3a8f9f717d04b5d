package donor

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// A web origin proves a slice by sending all of it. A donor that is over its limits asks in every round, so a server that sends
// other bytes must not be asked again soon, or it would fill the owner's link for good.
const (
	// wrongSliceRest is how long a slice that came wrong is not asked for again.
	wrongSliceRest = 10 * time.Minute
	// minWebRest and maxWebRest bound how long a server is left alone after it has sent only wrong slices. That doubles each time.
	minWebRest = 2 * time.Second
	maxWebRest = time.Hour
	// probeBytesPerS is how much a donor spends on each version to learn whether a server has stopped sending it wrong.
	probeBytesPerS = 16_000
)

// A WebVerifier downloads slices from a model's web server, and keeps none of them.
type WebVerifier interface {
	// VerifyOnWeb calls sound with the index of each slice that has all come right, and when the server was asked for it,
	// until sound returns false. It returns manifest.ErrMismatch if all the other slices have come too, and were wrong.
	VerifyOnWeb(ctx context.Context, m *manifest.Manifest, url string, indexes []int, sound func(index int, askedAt time.Time) (more bool)) error
}

// askWeb is askAnchor for a web origin.
func (d *Donor) askWeb(ctx context.Context, a retain.Anchor, hashes []manifest.Hash, proved func(retain.Proof) (more bool)) error {
	unproved := make(map[manifest.Hash]bool)
	var indexes []int
	for _, hash := range hashes {
		unproved[hash] = true
		indexes = append(indexes, int(a.Model.Refs(hash)[0].Index))
	}
	anyRight := false
	err := d.cfg.Web.VerifyOnWeb(ctx, a.Model, a.URL, indexes, func(i int, askedAt time.Time) bool {
		hash := a.Model.Slice(i).Hash
		anyRight = true
		delete(unproved, hash)
		return proved(retain.Proof{Hash: hash, FromWeb: true, At: askedAt})
	})
	if !errors.Is(err, manifest.ErrMismatch) {
		return err
	}
	d.webRests.note(a.URL, unproved, anyRight)
	if anyRight {
		return nil
	}
	return err
}

// probeWeb reports whether a web origin sends a slice right. It asks one that is resting too, and ends the rests of one that passes.
func (d *Donor) probeWeb(ctx context.Context, a retain.Anchor, hash manifest.Hash) (right bool) {
	version := webSlice{a.URL, a.Model.Hash()}
	if time.Now().Before(d.webRests.nextProbe(version)) {
		return false
	}
	index := int(a.Model.Refs(hash)[0].Index)
	err := d.cfg.Web.VerifyOnWeb(ctx, a.Model, a.URL, []int{index}, func(int, time.Time) bool {
		right = true
		return false
	})
	if right {
		d.webRests.forgive(a.URL)
	} else if errors.Is(err, manifest.ErrMismatch) {
		d.webRests.putOffProbe(version, time.Duration(a.Model.Slice(index).Bytes)*time.Second/probeBytesPerS)
	}
	return right
}

// webRests remembers what web origins have sent wrong. It is safe for concurrent use.
type webRests struct {
	mu sync.Mutex
	// until holds when each slice may be asked for again. The zero hash stands for all of a server's.
	until map[webSlice]time.Time
	// pauses holds each server's last rest.
	pauses map[string]time.Duration
	// probes holds when each version, named by its manifest's hash, may be probed again.
	probes map[webSlice]time.Time
}

type webSlice struct {
	url  string
	hash manifest.Hash
}

func (r *webRests) note(url string, wrong map[manifest.Hash]bool, anyRight bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == nil {
		r.until = make(map[webSlice]time.Time)
		r.pauses = make(map[string]time.Duration)
	}
	maps.DeleteFunc(r.until, func(_ webSlice, until time.Time) bool { return time.Until(until) <= 0 })
	for hash := range wrong {
		r.until[webSlice{url, hash}] = time.Now().Add(wrongSliceRest)
	}
	if anyRight {
		delete(r.pauses, url)
		return
	}
	r.pauses[url] = min(max(2*r.pauses[url], minWebRest), maxWebRest)
	r.until[webSlice{url: url}] = time.Now().Add(r.pauses[url])
}

func (r *webRests) nextProbe(version webSlice) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.probes[version]
}

func (r *webRests) putOffProbe(version webSlice, pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.probes == nil {
		r.probes = make(map[webSlice]time.Time)
	}
	r.probes[version] = time.Now().Add(pause)
}

func (r *webRests) forgive(url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.until, func(s webSlice, _ time.Time) bool { return s.url == url })
}

// over reports whether a server may be asked for a slice.
func (r *webRests) over(url string, hash manifest.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return now.After(r.until[webSlice{url, hash}]) && now.After(r.until[webSlice{url: url}])
}
