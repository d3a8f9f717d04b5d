package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// noteLackFor warns if the donors have no room for the promised copies of a model that is about to be published. It returns the
// swarm's status, or nil if the swarm is not running, or has no donors yet.
func noteLackFor(ctx context.Context, env *environment, modelBytes int64, replaces string) *wire.Status {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	invite, err := env.dir.OwnInvite("")
	if _, seeding := control.FindProcess(ctx, env.dir.Node(wire.Seed)); err != nil || !seeding {
		return nil
	}
	status, err := env.dir.OwnStatus(ctx, env.dir.WithKnownTrackers(invite))
	if err != nil || !status.Ready || status.DiskBytes == 0 {
		return nil
	}
	if lackBytes := placement.LackFor(status, modelBytes, replaces); lackBytes > 0 {
		env.note("%d copies of this model will not fit: the donors lack about %s. Press Ctrl-C to publish nothing.", wire.Floor, units.Bytes(lackBytes))
		if status.KeepsSurplus {
			env.note("If you trust the donors who are here, `kestrel enrol --present` lets their spare copies make way.")
		}
	}
	if lackBytes := placement.RestartLackFor(status, modelBytes, replaces); lackBytes > 0 {
		env.note("%s", restartAdvice(lackBytes))
	}
	return status
}

func restartAdvice(lackBytes int64) string {
	return fmt.Sprintf("Donors that restart leave fourth copies, which stay. To keep room for repairs, enrol the donors, or add about %s of disk in all.",
		units.Bytes(lackBytes))
}

// writeRoomWarning asks the operator to vouch for donors while repairs still find room. Spare copies stop at half of the disks.
func writeRoomWarning(w io.Writer, s *wire.Status) {
	if lackBytes := placement.RestartLackFor(s, 0, ""); lackBytes > s.Lack.Bytes {
		fmt.Fprintln(w, restartAdvice(lackBytes))
	}
	if 3*s.FreeBytes < s.DiskBytes {
		fmt.Fprintf(w, "Only %s is left for repairs and new models. If you trust the donors who are here, run `kestrel enrol --present` now.\n",
			units.Bytes(s.FreeBytes))
	}
}

// writeVouched shows the copies that the operator vouches for apart from those that are only claimed.
func writeVouched(w io.Writer, s *wire.Status) {
	if len(s.Models) == 0 || (!s.Enrols && !s.KeepsSurplus) {
		return
	}
	fmt.Fprintln(w, "\nFEWEST COPIES OF\tVOUCHED FOR\tCLAIMED")
	for _, m := range s.Models {
		vouched := 0
		if s.Enrols {
			vouched = m.MinCopies
		}
		fmt.Fprintf(w, "%s\t%d\t%d\n", m.Name, vouched, max(m.MinClaimed, m.MinCopies))
	}
}
