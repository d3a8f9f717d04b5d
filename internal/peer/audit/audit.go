// Package audit lets one node make another show that it has some slices.
//
// The examiner names a random byte of each slice. The answer is the kilobyte around that byte, with the hashes that tie it
// to the manifest, which is under 3 kB in all. Trackers audit peers this way.
//
// A proof shows that the peer could produce the bytes in time, not that they came from its own disk. It finds slices that are
// absent, but seldom one that has a few bad bytes. The holder finds those by reading its own disk (package donor).
//
// Before a donor deletes a copy, it asks more of other holders, which are called its witnesses. A witness reads and verifies all
// of that very slice before it gives the proof, and refuses if it is about to delete the slice itself.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Timeout is how long a peer has to prove a claim. It allows for a slow disk, and a slow uplink that many others are sharing.
const Timeout = 30 * time.Second

// QuestionBytes is the most that a witness reads for one challenge, except that it finishes the slice which crosses that limit.
const QuestionBytes = 128 << 20

// maxPathBytes bounds the message that carries a proof's hashes. A slice of the largest size needs about half of it.
const maxPathBytes = 4096

// ErrDisproved reports a peer that lacks a slice, or sent wrong bytes. Other
// errors say nothing about what the peer has.
var ErrDisproved = errors.New("the audit shows that the peer does not have the slice")

// errRefused reports a peer that says that it lacks a slice, or will not vouch for it.
var errRefused = fmt.Errorf("%w", ErrDisproved)

// ErrSlow reports a peer that was still answering when Claim.StopAfter had passed.
var ErrSlow = errors.New("the peer proves its slices too slowly to be waited for")

// ExcusedError reports a peer that declined to prove a slice just now, because it
// is asked too often or has only just dropped the slice. It does not count as a failed audit.
type ExcusedError struct {
	Ref manifest.Ref
	// RetryAfter, unless it is zero, means that the peer is reading for others, and keeps a place for an asker that comes back then.
	RetryAfter time.Duration
}

func (e *ExcusedError) Error() string {
	return fmt.Sprintf("the peer cannot prove just now that it has slice %v, which does not count as a failed audit", e.Ref)
}

// Claim says which slices a peer is to prove that it has.
type Claim struct {
	Peer wire.Peer
	// Samples lists the slices that the peer must prove it has: at least one, and at most wire.MaxSpots. A slice may be listed more
	// than once.
	Samples []Sample
	// Keeper means that the peer must also be a donor that intends to keep the slices.
	Keeper bool
	// Patience, unless it is zero, is how long the peer may take to accept the connection, and then over each sample.
	Patience time.Duration
	// StopAfter, unless it is zero, ends the challenge with the first answer that comes later than that.
	StopAfter time.Duration
}

// Sample is a slice that is checked in an audit. The peer must send one randomly chosen piece of it, of LeafBytes.
type Sample struct {
	Ref   manifest.Ref
	Slice manifest.Slice
	// ByHash means that a witness which does not know Ref may find the slice by its hash. A claim that has such a sample may have
	// at most wire.MaxHashedSpots.
	ByHash bool
}

// Examine returns nil if the peer proves the whole claim.
func Examine(ctx context.Context, host *network.Host, claim Claim) error {
	return challenge(ctx, host, claim, false, func(_ network.Conn, _ Sample, _ wire.Custody, verdict error) error { return verdict })
}

// challenge asks a peer for a proof of each sample, and passes the verdict on each to heard, until that returns an error.
func challenge(ctx context.Context, host *network.Host, claim Claim, whole bool,
	heard func(_ network.Conn, _ Sample, _ wire.Custody, verdict error) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	began := time.Now()
	patience := cmp.Or(claim.Patience, Timeout)
	impatience := time.AfterFunc(patience, cancel)
	defer impatience.Stop()
	// A witness may be reachable only through a tracker's relay, which costs little, since a proof is small.
	conn, err := host.Dial(ctx, claim.Peer, network.Proof, network.DialOptions{AllowRelay: whole})
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	m := newChallenge(claim, whole)
	if err := wire.Write(conn, m); err != nil {
		return err
	}
	r := wire.NewReader(conn)
	for i, s := range claim.Samples {
		if overdue := claim.StopAfter > 0 && time.Since(began) > claim.StopAfter; overdue && i > 0 {
			return ErrSlow
		}
		impatience.Reset(patience)
		custody, verdict := checkAnswer(r, s, m.Spots[i].Offset, whole)
		if err := heard(conn, s, custody, verdict); err != nil {
			return err
		}
	}
	return nil
}

// newChallenge asks for a random position in each of a claim's samples.
func newChallenge(claim Claim, whole bool) *wire.Challenge {
	m := &wire.Challenge{Keeper: claim.Keeper, Whole: whole}
	hashes := make([]manifest.Hash, len(claim.Samples))
	for i, s := range claim.Samples {
		m.Spots = append(m.Spots, wire.Spot{Ref: s.Ref, Offset: rand.IntN(s.Slice.Bytes)})
		if s.ByHash {
			hashes[i] = s.Slice.Hash
			m.Hashes = hashes
		}
	}
	return m
}

// checkAnswer reads the peer's answer for one sample, and returns nil if it is a valid proof. If whole is set, the peer must also
// say that it has verified all of the slice, and how it keeps that.
func checkAnswer(r *wire.Reader, s Sample, offset int, whole bool) (custody wire.Custody, _ error) {
	r.FieldLimit = maxPathBytes
	r.Weights = func(_ *wire.Chunks, n int) ([]byte, error) {
		if n > LeafBytes {
			return nil, fmt.Errorf("%w: the peer sent %d bytes, which is more than the sample that was asked for", ErrDisproved, n)
		}
		return make([]byte, n), nil
	}

	var p proof
	verified := false
	for hashed := false; ; {
		m, err := r.Read()
		if err != nil {
			return custody, err
		}
		switch m := m.(type) {
		case *wire.Verified:
			if verified || m.Ref != s.Ref {
				return custody, ErrDisproved
			}
			verified = true
			custody = m.Custody
		case *wire.Hashes:
			if hashed || (whole && !verified) {
				return custody, ErrDisproved
			}
			hashed = true
			p.path = m.Data
		case *wire.Chunks:
			p.leaf = m.Data
			if !p.proves(s.Slice, offset) {
				return custody, fmt.Errorf("%w: checking its sample of slice %v: %w", ErrDisproved, s.Ref, manifest.ErrMismatch)
			}
			return custody, nil
		case *wire.Refuse:
			if m.Busy {
				return custody, &ExcusedError{s.Ref, time.Duration(min(m.RetryAfterMs, maxRetryAfter.Milliseconds())) * time.Millisecond}
			}
			return custody, errRefused
		default:
			return custody, ErrDisproved
		}
	}
}
