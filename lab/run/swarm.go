//go:build linux

package run

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/census"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/virtual"
)

// swarm is a run in progress. One goroutine owns it, and runs its loop; others
// reach it through eventLoop.post.
type swarm struct {
	Options
	plan     *plan.Plan
	operator *operator
	fabric   Fabric
	// virtual is the fabric if its links are virtual, and nil otherwise. The census was then last swept at sweptS.
	virtual  *virtual.Net
	sweptS   float64
	census   *census.Census
	linksDir string
	clock    clock
	loop     eventLoop
	// zeroTime is when the run's clock started. It is zero during the start phase.
	zeroTime time.Time
	nodes    []*host
	// needs holds what each turn needs, by node and then by turn.
	needs [][]plan.Need

	record report.Record
	losses []loss
	// heldAtStart is the set of slices that any volunteer had when the clock started. It is set only on links that carry packets.
	heldAtStart map[manifest.Slice]bool
}
