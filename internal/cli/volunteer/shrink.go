package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// ShrinkSetting is the name by which Change takes a size of disk that the donor is to shrink to now, on any other donor's proofs.
const ShrinkSetting = "shrink"

// ErrNoDonor means that there is no donor to shrink.
var ErrNoDonor = errors.New("--force needs a donor that is running; start `kestrel donate`, and try again")

// shrink sets disk, and has the donor shrink to that. It can take minutes, in which other commands must still be obeyed.
func (p *Process) shrink(ctx context.Context, value string, deleteLastCopies bool) (applied bool, _ error) {
	p.mu.Lock()
	running := p.donor
	p.mu.Unlock()
	var size units.Bytes
	if err := size.Set(value); err != nil || running == nil {
		return false, cmp.Or(err, ErrNoDonor)
	}
	if applied, err := p.apply("disk", value, true); !applied {
		return false, err
	}
	err := running.Donor().Force(ctx, int64(size), deleteLastCopies)
	excess := units.Bytes(running.Donor().ExcessBytes())
	switch {
	case errors.Is(err, network.ErrPaused):
		return true, fmt.Errorf("disk is set to %s, but the donor is still %s over that, because it cannot ask which of its copies are the swarm's last while %s; "+
			"let it use the network and run this command again, or add --delete-last-copies, which may lose part of a model",
			size, excess, cmp.Or(p.Traffic().Paused, "it is paused"))
	case errors.Is(err, donor.ErrLastCopies):
		return true, fmt.Errorf("disk is set to %s, but the donor is still %s over that, because %w; "+
			"try again once other donors have copied them, or add --delete-last-copies, which may lose part of a model", size, excess, err)
	case err != nil:
		return true, fmt.Errorf("the donor has not shrunk to %s, because %w", size, err)
	}
	return true, nil
}
