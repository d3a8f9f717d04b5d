//go:build linux

package link

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// tap is the path of a file, for the runner to read, to which an Edge copies a
// donor's reports or the orders that it is sent.
type tap string

func ordersPath(dir string, id int) string { return filepath.Join(dir, "orders-"+strconv.Itoa(id)) }

// tapFor returns the tap, if any, for a tracker connection along r.
func (e *Edge) tapFor(r route) tap {
	switch {
	case e.nodes[r.from.id].isDonor:
		return tap(reportsPath(e.dir, int(r.from.id)))
	case e.nodes[r.to.id].isDonor:
		return tap(ordersPath(e.dir, int(r.to.id)))
	}
	return ""
}

// copy keeps the frames that change what the donor holds, or should hold.
func (t tap) copy(frames []byte) {
	var kept []byte
	for m := range messages(frames) {
		switch m := m.(type) {
		case *wire.Report:
			if len(m.News) > 0 {
				kept = wire.Append(kept, m)
			}
		case *wire.Orders:
			kept = wire.Append(kept, m)
		}
	}
	if len(kept) == 0 {
		return
	}
	// If this fails, copies count as unreported or unassigned, which can only make a run look worse.
	if f, err := os.OpenFile(string(t), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		_, _ = f.Write(kept)
		_ = f.Close()
	}
}

// Assigned returns the slices that any tracker has ever asked donor id to fetch.
func (n *Net) Assigned(id int) map[manifest.Ref]bool {
	assigned := map[manifest.Ref]bool{}
	frames, _ := os.ReadFile(ordersPath(n.dir, id)) // The file does not exist if no orders were sent.
	for m := range messages(frames) {
		orders, ok := m.(*wire.Orders)
		if !ok {
			continue
		}
		for _, a := range orders.Fetch {
			assigned[a.Ref] = true
		}
	}
	return assigned
}

// messages yields the whole frames at the start of a buffer.
func messages(frames []byte) iter.Seq[wire.Message] {
	return func(yield func(wire.Message) bool) {
		for r := wire.NewReader(bytes.NewReader(frames)); ; {
			if m, err := r.Read(); err != nil || !yield(m) {
				return
			}
		}
	}
}
