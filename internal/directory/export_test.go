package directory

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// FirstReport returns what a Directory that is not running would first tell its leader, if the leader listed
// some models when the report was begun, and others by the time that it was made.
func (d *Directory) FirstReport(begun, made []manifest.ModelID) *wire.Report {
	d.leader = &session{d: d, state: wire.State{Ready: true, Models: made}}
	return d.leader.report(begun, true, time.Now())
}
