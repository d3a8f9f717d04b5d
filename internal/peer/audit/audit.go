// Package audit lets one node make another show that it has some slices.
//
// The examiner names a random byte of each slice. The answer is the kilobyte around
// that byte, with the hashes that tie it to the manifest: under 3 kB in all.
// Trackers audit peers this way, and a donor examines its witnesses before it
// deletes a copy.
//
// A proof shows that the peer could produce the bytes in time, not that they came
// from its own disk. It finds slices that are absent, and seldom one that has a few
// bad bytes; the holder finds those by reading (package donor).
package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Timeout allows for a slow disk, and a slow uplink that many others are sharing.
const Timeout = 30 * time.Second

const maxPathBytes = 4096 // with the rest of its message; a slice of the largest size needs about half

// ErrDisproved reports a peer that lacks a slice, or sent wrong bytes. Other
// errors say nothing about what the peer has.
var ErrDisproved = errors.New("the peer does not have the slice")

// ExcusedError reports a peer that would not prove a slice just now: it is asked
// too often, or has only just given the slice up.
type ExcusedError struct{ Ref manifest.Ref }

func (e *ExcusedError) Error() string {
	return fmt.Sprintf("the peer cannot prove slice %v just now", e.Ref)
}

// Claim is what is to be proved.
type Claim struct {
	Peer    wire.Peer
	Samples []Sample // from 1 to wire.MaxSpots; a slice may be there more than once
	Keeper  bool     // the peer must also be a donor that means to keep the slices
}

// Sample is a slice of which the peer must show one leaf.
type Sample struct {
	Ref   manifest.Ref
	Slice manifest.Slice
}

// Examine returns nil if the peer proves the whole claim.
func Examine(ctx context.Context, host *network.Host, claim Claim) error {
	_, err := ExamineWitness(ctx, host, claim)
	return err
}

// ExamineWitness is like Examine, and also returns the named invite that the peer proved in its handshake.
func ExamineWitness(ctx context.Context, host *network.Host, claim Claim) (invite catalog.Key, _ error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	conn, err := host.Dial(ctx, claim.Peer, network.Proof, network.DialOptions{})
	if err != nil {
		return catalog.Key{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return catalog.Key(conn.Ticket()), examine(conn, claim)
}

func examine(conn network.Conn, claim Claim) error {
	challenge := &wire.Challenge{Keeper: claim.Keeper}
	for _, s := range claim.Samples {
		challenge.Spots = append(challenge.Spots, wire.Spot{Ref: s.Ref, Offset: rand.IntN(s.Slice.Bytes)})
	}
	if err := wire.Write(conn, challenge); err != nil {
		return err
	}
	r := wire.NewReader(conn)
	for i, s := range claim.Samples {
		if err := judge(r, s, challenge.Spots[i].Offset); err != nil {
			return err
		}
	}
	return nil
}

// judge reads the answer for one sample.
func judge(r *wire.Reader, s Sample, offset int) error {
	r.FieldLimit = maxPathBytes
	r.Weights = func(_ *wire.Chunks, n int) ([]byte, error) {
		if n > LeafBytes {
			return nil, fmt.Errorf("%w: it sent %d bytes for one leaf", ErrDisproved, n)
		}
		return make([]byte, n), nil
	}

	var p proof
	for range 2 {
		m, err := r.Read()
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *wire.Hashes:
			p.path = m.Data
		case *wire.Chunks:
			p.leaf = m.Data
			if !p.proves(s.Slice, offset) {
				return fmt.Errorf("%w: slice %v: %w", ErrDisproved, s.Ref, manifest.ErrMismatch)
			}
			return nil
		case *wire.Refuse:
			if m.Busy {
				return &ExcusedError{s.Ref}
			}
			return ErrDisproved
		}
	}
	return ErrDisproved
}
