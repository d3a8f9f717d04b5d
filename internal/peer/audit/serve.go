package audit

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const maxChallengeBytes = 1024 // of the message's fields

// Proofs bypass the upload queue and each reads a chunk, so the volunteers in one subnet
// may ask for only a few. Trackers are exempt, or anyone could make a donor miss its audits.
const (
	samplesPerS = 4
	sampleBurst = 64
)

// prover answers challenges.
type prover struct {
	meta     *metadata.Store
	holdings store.Reader
	keeper   func() bool
	checking func() bool
	dropped  func(manifest.Hash) bool
	limiter  *network.SubnetLimiter
}

// Serve makes host answer challenges from holdings. Keeper reports whether the
// node is a donor that means to keep what it has, checking whether it is one that has
// yet to verify what it found on its disk, and dropped whether it has lately given a slice up.
func Serve(host *network.Host, meta *metadata.Store, holdings store.Reader, keeper, checking func() bool, dropped func(manifest.Hash) bool) {
	p := &prover{meta, holdings, keeper, checking, dropped, network.NewSubnetLimiter(samplesPerS, sampleBurst)}
	host.Handle(network.Proof, p.serve)
}

func (p *prover) serve(conn network.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // if this fails, so does the read
	r := wire.NewReader(conn)
	r.FieldLimit = maxChallengeBytes
	r.Weights = wire.RefuseWeights
	m, _ := r.Read()
	if c, ok := m.(*wire.Challenge); ok && wire.Write(conn, p.answer(conn, c)...) == nil {
		_, _ = r.Read() // closing before the examiner does could cut the answer short
	}
}

// answer proves the spots in order, up to the first that it cannot.
func (p *prover) answer(from network.Conn, c *wire.Challenge) (messages []wire.Message) {
	fromTracker := slices.ContainsFunc(p.meta.Trackers(), func(t wire.Peer) bool { return t.ID == from.Remote() })
	// A donor that is checking its disk has not vouched for it, so what it then finds missing was no lie.
	unvouched := fromTracker && p.checking()
	for _, spot := range c.Spots {
		if !fromTracker && !p.limiter.Allow(from.Subnet()) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		slice, ok := p.meta.Slice(spot.Ref)
		if ok && fromTracker && !p.holdings.Durable(slice.Hash) && p.dropped(slice.Hash) {
			// The audit has crossed the report that withdraws the slice.
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		if !ok || spot.Offset >= slice.Bytes || !p.holdings.Durable(slice.Hash) || (c.Keeper && !p.keeper()) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		made, err := p.read(slice, spot.Offset)
		if err != nil {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		messages = append(messages,
			&wire.Hashes{Ref: spot.Ref, Data: made.path},
			&wire.Chunks{Ref: spot.Ref, First: spot.Offset / slice.ChunkBytes, Count: 1, Data: made.leaf})
	}
	return messages
}

// read makes a proof from what is on disk.
func (p *prover) read(slice manifest.Slice, offset int) (proof, error) {
	hashes, err := p.holdings.Hashes(slice)
	if err != nil {
		return proof{}, err
	}
	chunk, err := p.holdings.ReadChunks(slice, offset/slice.ChunkBytes, 1, nil)
	if err != nil {
		return proof{}, err
	}
	return prove(hashes, chunk, offset), nil
}
