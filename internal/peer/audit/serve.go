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

// maxChallengeBytes bounds the size of a Challenge message's fields.
const maxChallengeBytes = 1024

// Proofs bypass the upload queue, and each one reads a chunk from the disk, so the peers of one subnet may ask for only a few.
// Trackers are exempt, because otherwise anyone could use up the limit and make a donor fail its audits.
const (
	samplesPerS = 4
	sampleBurst = 64
)

// A witness reads whole slices, which has a limit of its own for each subnet. A slice counts as one read for each readBytes that
// it has, or part of that.
const (
	readBytes = 2 << 20
	readsPerS = 10
	readBurst = 512
)

// scanBytes is roughly how much a witness reads at a time.
const scanBytes = 1 << 20

// Node describes the node that answers challenges.
type Node struct {
	// Keeper reports whether it is a donor that intends to keep its slices.
	Keeper func() bool
	// Checking reports whether it is a donor that has not yet verified what it found on its disk.
	Checking func() bool
	// Deleting reports whether it may be about to delete a slice.
	Deleting func(manifest.Hash) bool
	// Dropped reports whether it has lately deleted a slice.
	Dropped func(manifest.Hash) bool
	// Find, if it is set, returns a slice that it may prove as a witness although it lacks the challenger's manifest.
	Find func(manifest.Hash) (manifest.Slice, bool)
}

// prover answers audits, by sending proofs that this node has the slices that were asked about.
type prover struct {
	meta     *metadata.Store
	holdings store.Reader
	node     Node
	samples  *network.SubnetLimiter
	reads    *network.SubnetLimiter
}

// Serve makes host answer challenges from the slices in holdings.
func Serve(host *network.Host, meta *metadata.Store, holdings store.Reader, node Node) {
	p := &prover{
		meta: meta, holdings: holdings, node: node,
		samples: network.NewSubnetLimiter(samplesPerS, sampleBurst),
		reads:   network.NewSubnetLimiter(readsPerS, readBurst),
	}
	host.Handle(network.Proof, p.serve)
}

func (p *prover) serve(conn network.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // If setting the deadline fails, the read below fails too.
	r := wire.NewReader(conn)
	r.FieldLimit = maxChallengeBytes
	r.Weights = wire.RefuseWeights
	m, _ := r.Read()
	var err error
	switch c, ok := m.(*wire.Challenge); {
	case !ok:
		return
	case c.Whole:
		err = p.testify(conn, c)
	default:
		err = wire.Write(conn, p.answer(conn, c)...)
	}
	if err == nil {
		_, _ = r.Read() // Wait for the other end to hang up, since closing first could cut the answer short.
	}
}

// answer returns a proof for each position in a slice that an audit asks about, in order. At the first position that it cannot
// prove, it ends with a refusal.
func (p *prover) answer(from network.Conn, c *wire.Challenge) (messages []wire.Message) {
	fromTracker := slices.ContainsFunc(p.meta.Trackers(), func(t wire.Peer) bool { return t.ID == from.Remote() })
	// A donor that is still checking its disk has promised nothing yet, so a tracker must not count a missing slice as a failed audit.
	unvouched := fromTracker && p.node.Checking()
	for _, spot := range c.Spots {
		if !fromTracker && !p.samples.Allow(from.Subnet()) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		slice, ok := p.meta.Slice(spot.Ref)
		justDropped := ok && !p.holdings.Durable(slice.Hash) && p.node.Dropped(slice.Hash)
		if fromTracker && justDropped {
			// This node has just dropped the slice, and the tracker sent its audit before it got the report of that. So the audit
			// must not count as failed.
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		// A donor of protocol version 8 or older asks for a keeper, but not for the whole slice, before it deletes a copy.
		if !ok || (c.Keeper && !p.keeps(c, slice)) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		proved, err := p.prove(slice, spot)
		if err != nil {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		messages = append(messages, proved...)
	}
	return messages
}

// testify answers a donor that wants to delete its own copies. Each slice's answer is sent as soon as the slice has been read.
func (p *prover) testify(to network.Conn, c *wire.Challenge) error {
	for i, spot := range c.Spots {
		slice, known := p.meta.KeptSlice(spot.Ref)
		if !known && i < len(c.Hashes) && p.node.Find != nil {
			slice, known = p.node.Find(c.Hashes[i])
		}
		kept := known && p.keeps(c, slice)
		// A donor that leaves may ask about many slices that this donor lacks, which costs no reading. Others count those
		// questions too, since what they hold tells of their owners' chats.
		if (kept || !p.node.Keeper()) && !p.reads.Allow(to.Subnet()) {
			return wire.Write(to, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		answer := []wire.Message{&wire.Refuse{Ref: spot.Ref}}
		if kept {
			p.reads.Charge(to.Subnet(), (slice.Bytes-1)/readBytes)
			// The last step is to ask again whether the slice is kept, because its deletion may have begun during the reading.
			if proved, err := p.prove(slice, spot); err == nil && p.verify(slice) == nil && p.keeps(c, slice) {
				answer = append([]wire.Message{&wire.Verified{Ref: spot.Ref}}, proved...)
			}
		}
		if err := wire.Write(to, answer...); err != nil {
			return err
		}
	}
	return nil
}

// keeps reports whether the challenger may rely on this node's copy of a slice. A deletion that ends between the checks has made
// the slice cease to be durable, so that check comes last.
func (p *prover) keeps(c *wire.Challenge, slice manifest.Slice) bool {
	qualifies := !c.Keeper || p.node.Keeper()
	return qualifies && !p.node.Deleting(slice.Hash) && p.holdings.Durable(slice.Hash)
}

// prove returns the messages that prove one position in a slice, from the file that has the slice's name now.
func (p *prover) prove(slice manifest.Slice, spot wire.Spot) ([]wire.Message, error) {
	if !p.holdings.Durable(slice.Hash) || spot.Offset >= slice.Bytes {
		return nil, store.ErrMissing
	}
	if err := p.holdings.Reopen(slice.Hash); err != nil {
		return nil, err
	}
	made, err := p.read(slice, spot.Offset)
	return []wire.Message{
		&wire.Hashes{Ref: spot.Ref, Data: made.path},
		&wire.Chunks{Ref: spot.Ref, First: spot.Offset / slice.ChunkBytes, Count: 1, Data: made.leaf},
	}, err
}

// verify reads all of a slice. The holdings check every chunk that is read against its hash.
func (p *prover) verify(slice manifest.Slice) (err error) {
	step := max(scanBytes/slice.ChunkBytes, 1)
	var buf []byte
	for first := 0; first < slice.Chunks() && err == nil; first += step {
		buf, err = p.holdings.ReadChunks(slice, first, min(step, slice.Chunks()-first), buf)
	}
	return err
}

// read makes the proof for one position in a slice, from the chunk that is on the disk.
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
