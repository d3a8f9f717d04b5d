// Package audit lets one node make another show that it has a slice.
//
// The examiner names a chunk at random, and checks the bytes that come back
// against the manifest. Trackers audit peers this way, and a donor examines its
// witnesses before it deletes a copy. A proof shows that the peer could produce
// the chunk in time; not that it did so from its own disk.
package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Timeout allows for a chunk on a slow uplink that many others are sharing.
const Timeout = 30 * time.Second

const maxChallengeBytes = 256 // of the message's fields

// ErrDisproved reports a peer that lacks the slice, or sent wrong bytes. Other
// errors say nothing about what the peer has.
var ErrDisproved = errors.New("the peer does not have the slice")

var errBusy = errors.New("the peer is too busy to give a proof")

// Claim is what is to be proved.
type Claim struct {
	Peer   wire.Peer
	Ref    manifest.Ref
	Slice  manifest.Slice
	Keeper bool // the peer must also be a donor that means to keep the slice
}

// Examine returns nil if the peer proves the claim.
func Examine(ctx context.Context, host *network.Host, claim Claim) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	conn, err := host.Dial(ctx, claim.Peer, network.Proof, network.DialOptions{})
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	challenge := &wire.Challenge{Ref: claim.Ref, Chunk: rand.IntN(claim.Slice.Chunks()), Keeper: claim.Keeper}
	if err := wire.Write(conn, challenge); err != nil {
		return err
	}
	return judge(wire.NewReader(conn), claim.Slice, challenge.Chunk)
}

// judge reads the answer to a challenge.
func judge(r *wire.Reader, slice manifest.Slice, chunk int) error {
	r.FieldLimit = 2 * manifest.MaxChunks * manifest.HashBytes
	r.Weights = func(_ *wire.Chunks, n int) ([]byte, error) {
		if n > slice.ChunkBytes {
			return nil, fmt.Errorf("%w: it sent %d bytes for one chunk", ErrDisproved, n)
		}
		return make([]byte, n), nil
	}

	var hashes manifest.ChunkHashes
	for range 2 {
		m, err := r.Read()
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *wire.Hashes:
			if hashes, err = slice.VerifyHashes(m.Data); err != nil {
				return fmt.Errorf("%w: %w", ErrDisproved, err)
			}
		case *wire.Chunks:
			if _, err := hashes.Verify(chunk, m.Data); err != nil {
				return fmt.Errorf("%w: %w", ErrDisproved, err)
			}
			return nil
		case *wire.Refuse:
			if m.Busy {
				return errBusy
			}
			return ErrDisproved
		}
	}
	return ErrDisproved
}

// Serve makes host answer challenges from holdings. Keeper reports whether the
// node is a donor that means to keep what it has, and dropped whether it has lately
// given a slice up.
func Serve(host *network.Host, lib *metadata.Store, holdings store.Reader, keeper func() bool, dropped func(manifest.Hash) bool) {
	// Proofs bypass the upload queue, so volunteers may have only a few. Trackers
	// are exempt, or anyone could make a donor miss its audits.
	const perSecond, burst = 4, 64
	limiter := rate.NewLimiter(perSecond, burst)

	answer := func(from wire.PeerID, c *wire.Challenge) []wire.Message {
		isTracker := slices.ContainsFunc(lib.Trackers(), func(t wire.Peer) bool { return t.ID == from })
		refusal, later := []wire.Message{&wire.Refuse{Ref: c.Ref}}, []wire.Message{&wire.Refuse{Ref: c.Ref, Busy: true}}
		if !isTracker && !limiter.Allow() {
			return later
		}
		slice, ok := lib.Slice(c.Ref)
		if ok && isTracker && !holdings.Durable(slice.Hash) && dropped(slice.Hash) {
			// The audit has crossed the report that withdraws the slice. To a
			// liar this answer is worth no more than silence.
			return later
		}
		if !ok || c.Chunk >= slice.Chunks() || !holdings.Durable(slice.Hash) || (c.Keeper && !keeper()) {
			return refusal
		}
		hashes, err := holdings.Hashes(slice)
		if err != nil {
			return refusal
		}
		data, err := holdings.ReadChunks(slice, c.Chunk, 1, nil)
		if err != nil {
			return refusal
		}
		return []wire.Message{
			&wire.Hashes{Ref: c.Ref, Data: hashes.Bytes()},
			&wire.Chunks{Ref: c.Ref, First: c.Chunk, Count: 1, Data: data},
		}
	}

	host.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(Timeout)) // if this fails, so does the read
		r := wire.NewReader(conn)
		r.FieldLimit = maxChallengeBytes
		r.Weights = wire.RefuseWeights
		m, _ := r.Read()
		if c, ok := m.(*wire.Challenge); ok && wire.Write(conn, answer(conn.Remote(), c)...) == nil {
			_, _ = r.Read() // closing before the examiner does could cut the answer short
		}
	})
}
