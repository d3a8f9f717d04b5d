package node

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
)

// leavingFile, in a donor's folder, records that its owner has tried to leave, and that slices were kept for want of an anchor.
const leavingFile = "leaving"

// MarkLeaving records that the owner of the donor in dir still wants the disk back.
func MarkLeaving(dir string) {
	durable.CreateEmpty(filepath.Join(dir, leavingFile))
	_ = durable.SyncDir(dir) // A donor that has lost the mark only keeps its copies.
}

// IsLeaving reports whether the donor in dir has been marked by MarkLeaving.
func IsLeaving(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, leavingFile))
	return err == nil
}

// CancelLeaving undoes MarkLeaving, and reports whether there was a mark. A donor that is running goes on leaving.
// The change is synced, since a mark that came back after a power cut would have the donor delete its copies.
func CancelLeaving(dir string) (wasLeaving bool, _ error) {
	if !IsLeaving(dir) {
		return false, nil
	}
	if err := cmp.Or(os.Remove(filepath.Join(dir, leavingFile)), durable.SyncDir(dir)); err != nil {
		return true, fmt.Errorf("the donor is still marked as leaving: %w", err)
	}
	return true, nil
}

// FinishLeaving is like Leave, but works in the background for as long as the donor runs. It keeps other swarms' slices.
func (d *Donor) FinishLeaving() {
	const patience = time.Minute
	const retry = 5 * time.Second
	d.donor.RefuseOrders()
	d.log.Warn("this donor is leaving: it takes no new copies, and deletes each that it has once the swarm's seed, the model's web server " +
		"or a trusted donor has proved its own; to stay, start it with `kestrel donate --disk SIZE`")
	d.tasks.Go(func() {
		for d.Leave(d.ctx, patience, donor.Terms{StillNeeded: d.ofOtherSwarm}) != nil {
			if !ctxtime.Sleep(d.ctx, retry) {
				return
			}
		}
		for d.donor.SlicesToVacate() > 0 || CheckDrive(d.cfg.DataDir) != nil {
			if !ctxtime.Sleep(d.ctx, time.Second) {
				return
			}
		}
		d.log.Warn("this donor has finished leaving the swarm; run `kestrel leave` once more to stop it for good")
	})
}
