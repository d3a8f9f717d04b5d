package audit

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Testimony is what a witness has proved.
type Testimony struct {
	// Witness is the peer that has answered.
	Witness wire.PeerID
	// Invite is the key of the named invite that the witness presented in its handshake.
	Invite catalog.Key
	// Proved lists the slices that the witness has read in full, found sound, and is keeping.
	Proved []Sample
	// custody says how the witness keeps each of them.
	custody map[manifest.Hash]wire.Custody
	// At is when the peer was asked.
	At time.Time
}

// Proofs returns a proof for each slice that the testimony covers.
func (t Testimony) Proofs() (proofs []retain.Proof) {
	for _, s := range t.Proved {
		proofs = append(proofs, retain.Proof{Hash: s.Slice.Hash, Witness: t.Witness, Invite: t.Invite, Custody: t.custody[s.Slice.Hash], At: t.At})
	}
	return proofs
}

// ExamineWitness asks a peer to verify all of each slice in a claim, and to prove it. A slice that the peer refuses is left out of
// the testimony. An error says why the peer did not answer for every slice, and what it had proved by then still holds.
func ExamineWitness(ctx context.Context, host *network.Host, claim Claim) (Testimony, error) {
	t := Testimony{At: time.Now(), custody: make(map[manifest.Hash]wire.Custody)}
	err := challenge(ctx, host, claim, true, func(conn network.Conn, s Sample, custody wire.Custody, verdict error) error {
		t.Witness = conn.Remote()
		t.Invite = catalog.Key(conn.Ticket())
		if verdict == nil {
			t.Proved = append(t.Proved, s)
			t.custody[s.Slice.Hash] = custody
		}
		if errors.Is(verdict, errRefused) {
			return nil
		}
		return verdict
	})
	return t, err
}
