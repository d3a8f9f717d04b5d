package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// fetchedFile names the swarm that a donor last ran in. Each further line has a slice that it has fetched there although another
	// swarm lists it too, and the time of that slice's file.
	fetchedFile = "fetched"
	// inheritedFile is what an older Kestrel kept instead of fetchedFile. It is only ever deleted.
	inheritedFile = "inherited"
)

// A fetchedRecord knows which files a donor has fetched for its present swarm. Any other file of a slice that another swarm lists may
// be that swarm's last copy. A file is known by its time, since an older one can take its place when a drive is mounted. If
// the record is lost or cannot be written, slices are only kept for longer. It is safe for concurrent use.
type fetchedRecord struct {
	path     string
	modified func(manifest.Hash) (time.Time, error)

	mu sync.Mutex
	// times holds each slice's line in the record, without the hash, by the hash in hexadecimal.
	times map[string]string
}

// openFetched reads the record of the donor in dir, and starts it afresh if the donor has moved to another swarm.
func openFetched(dir string, swarm catalog.Key, modified func(manifest.Hash) (time.Time, error)) *fetchedRecord {
	r := &fetchedRecord{path: filepath.Join(dir, fetchedFile), modified: modified, times: make(map[string]string)}
	_ = os.Remove(filepath.Join(dir, inheritedFile))
	saved, _ := os.ReadFile(r.path)
	if lines, ours := strings.CutPrefix(string(saved), swarm.String()+"\n"); ours {
		for line := range strings.Lines(lines) {
			if fields := strings.Fields(line); len(fields) == 2 {
				r.times[fields[0]] = fields[1]
			}
		}
	}
	compact := fmt.Appendln(nil, swarm.String())
	for hash, at := range r.times {
		compact = fmt.Appendln(compact, hash, at)
	}
	if string(compact) != string(saved) && durable.WriteFile(r.path, compact, 0o600) != nil {
		_ = os.Remove(r.path) // An old record would be wrong if the donor went back to that swarm.
	}
	return r
}

// add records a slice that has just been fetched.
func (r *fetchedRecord) add(slice manifest.Hash) {
	at, ok := r.timeOf(slice)
	if !ok {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.times[slice.String()] = at
	if f, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		fmt.Fprintln(f, slice.String(), at)
		f.Close()
	}
}

// has reports whether the slice's file is one that was fetched for this swarm.
func (r *fetchedRecord) has(slice manifest.Hash) bool {
	r.mu.Lock()
	recorded, ok := r.times[slice.String()]
	r.mu.Unlock()
	if !ok {
		return false
	}
	at, ok := r.timeOf(slice)
	return ok && at == recorded
}

func (r *fetchedRecord) timeOf(slice manifest.Hash) (string, bool) {
	at, err := r.modified(slice)
	return at.UTC().Format(time.RFC3339Nano), err == nil
}
