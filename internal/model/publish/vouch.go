package publish

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Vouch enrols donors by their ids, so that they need no new invites. Each one's VouchKey is listed as the key of a named invite, and
// can be removed or revoked as one.
func (f *Folder) Vouch(donors ...wire.PeerID) error {
	return f.update(func(d *draft) error {
		for _, id := range donors {
			key := catalog.Key(id.VouchKey())
			if d.RevokesDonor(id) {
				return fmt.Errorf("the donor %v has been revoked; name the other donors, or ban this one", key)
			}
			d.Revoked = without(d.Revoked, key)
			d.Invites = union(d.Invites, key)
			d.Enrolled = union(d.Enrolled, key)
			d.precautions.Enrolled = union(d.precautions.Enrolled, key)
		}
		d.TrustsEveryone = false
		d.precautions.Distrusts = true
		return nil
	})
}
