//go:build linux

package link

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A copy counts only once its donor has reported it, and the lab does not take
// the product's word for that. It reads the donor's reports from a tap.

func reportsPath(dir string, id int) string { return filepath.Join(dir, "reports-"+strconv.Itoa(id)) }

// reportReader reads, in the runner, the file to which a donor's reports to its trackers are copied.
type reportReader struct {
	path string

	mu sync.Mutex
	// offset is where in the file the first report begins that has not been read yet.
	offset int64
	// held is the set of slices that the donor has reported. Callers share the map, so it is replaced and never changed.
	held map[manifest.Ref]bool
}

func (r *reportReader) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = os.Remove(r.path) // The file may not exist.
	r.offset = 0
	r.held = nil
}

func (r *reportReader) read() (map[manifest.Ref]bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, err := os.Open(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	fresh, err := io.ReadAll(io.NewSectionReader(f, r.offset, math.MaxInt64))
	if err != nil || len(fresh) == 0 {
		return r.held, err
	}
	held := make(map[manifest.Ref]bool, len(r.held))
	maps.Copy(held, r.held)
	for frames := wire.NewReader(bytes.NewReader(fresh)); ; {
		m, _ := frames.Read()
		report, ok := m.(*wire.Report)
		if !ok { // This is the end of the file, or a frame that is still being written.
			r.held = held
			return held, nil
		}
		r.offset += int64(len(wire.Append(nil, report)))
		apply(held, report)
	}
}

func apply(held map[manifest.Ref]bool, report *wire.Report) {
	for _, news := range report.News {
		for _, index := range news.Held {
			held[manifest.Ref{Model: news.Model, Index: index}] = true
		}
		for _, index := range news.Dropped {
			delete(held, manifest.Ref{Model: news.Model, Index: index})
		}
	}
}
