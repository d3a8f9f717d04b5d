package publish

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// donorsFile lists the whole ids of the donors that Vouch has enrolled. A ban needs one, and the catalogue has only their beginnings.
const donorsFile = "donors.json"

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
		d.before = append(d.before, func() error { return f.rememberDonors(donors) })
		d.TrustsEveryone = false
		d.precautions.Distrusts = true
		return nil
	})
}

// VouchedDonors returns every id that this folder has given to Vouch.
func (f *Folder) VouchedDonors() (ids []wire.PeerID) {
	text, _ := os.ReadFile(f.path(donorsFile))
	_ = json.Unmarshal(text, &ids) // Without the record, only a tracker knows the ids.
	return ids
}

// rememberDonors adds to VouchedDonors. The caller must hold the folder's lock.
func (f *Folder) rememberDonors(ids []wire.PeerID) error {
	text, _ := json.Marshal(union(f.VouchedDonors(), ids...)) // Ids always marshal.
	return durable.WriteFile(f.path(donorsFile), text, 0o644)
}
