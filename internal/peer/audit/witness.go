package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errOldWitness reports a peer of protocol version 8 or older. It proves one kilobyte of a file that may have been deleted, which
// cannot justify deleting a copy.
var errOldWitness = errors.New("the peer runs an older Kestrel, which does not verify a whole slice before it vouches for it")

// Testimony is what a witness has proved.
type Testimony struct {
	// Witness is the peer that has answered, unless FromWeb is set.
	Witness wire.PeerID
	// FromWeb means that the witness is the web server that the operator has published the slices at, and has sent all of them.
	FromWeb bool
	// Invite is the key of the named invite that the witness presented in its handshake.
	Invite catalog.Key
	// Proved lists the slices that the witness has read in full, found sound, and is keeping.
	Proved []Sample
	// At is when a peer was asked, or when a web server's last byte came.
	At time.Time
}

// Proves reports whether the testimony covers a slice.
func (t Testimony) Proves(hash manifest.Hash) bool {
	return slices.ContainsFunc(t.Proved, func(s Sample) bool { return s.Slice.Hash == hash })
}

// Fresh reports whether the testimony is recent enough to delete a copy on. Time in which this process was stopped counts, and so
// does time in which the machine was asleep, which only the wall clock shows.
func (t Testimony) Fresh() bool {
	return max(time.Since(t.At), time.Since(t.At.Round(0))) < Timeout
}

// ExamineWitness asks a peer to verify all of each slice in a claim, and to prove it. A slice that the peer refuses is left out of
// the testimony. An error says why the peer did not answer for every slice, and what it had proved by then still holds.
func ExamineWitness(ctx context.Context, host *network.Host, claim Claim) (Testimony, error) {
	t := Testimony{At: time.Now()}
	err := challenge(ctx, host, claim, true, func(conn network.Conn, s Sample, verdict error) error {
		t.Witness = conn.Remote()
		t.Invite = catalog.Key(conn.Ticket())
		if verdict == nil {
			t.Proved = append(t.Proved, s)
		}
		if errors.Is(verdict, errRefused) {
			return nil
		}
		return verdict
	})
	return t, err
}
