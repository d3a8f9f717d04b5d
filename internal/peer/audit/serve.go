package audit

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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

// NewRation returns the limiter for all the proofs of samples that a node gives to its peers.
func NewRation() *network.SubnetLimiter { return network.NewSubnetLimiter(samplesPerS, sampleBurst) }

// Node describes the node that answers challenges.
type Node struct {
	// Keeper reports whether it is a donor that intends to keep its slices.
	Keeper func() bool
	// Lists, if it is set, reports whether it is a donor that has its drive, and so says what it has. Otherwise Keeper does.
	Lists func() bool
	// Counts, if it is set, reports whether it has verified a slice since it started, and intends to keep it.
	Counts func(manifest.Hash) bool
	// Checking reports whether it is a donor that has not yet verified what it found on its disk, or a node that is stopping.
	Checking func() bool
	// Deleting reports whether it may be about to delete a slice.
	Deleting func(manifest.Hash) bool
	// Dropped reports whether it has lately deleted a slice.
	Dropped func(manifest.Hash) bool
	// Find, if it is set, returns a slice that it may prove as a witness although it lacks the challenger's manifest.
	Find func(manifest.Hash) (manifest.Slice, bool)
	// Custody, if it is set, says how it keeps a slice.
	Custody func(manifest.Hash) wire.Custody
	// Ration, if it is set, is from NewRation, and is shared with whatever else gives proofs.
	Ration *network.SubnetLimiter
	// Served, if it is set, has the files from which a seed proves the slices of retired versions.
	Served *store.Served
	// Upload, if it is set, is the owner's cap on the rate of upload.
	Upload *rate.Limiter
}

// prover answers audits, by sending proofs that this node has the slices that were asked about.
type prover struct {
	host     *network.Host
	meta     *metadata.Store
	holdings store.Reader
	node     Node
	samples  *network.SubnetLimiter
	// inventories is the allowance for AskInventory, in units of inventoryUnit.
	inventories *network.SubnetLimiter
	// allowances are spent in turn. The second is only for those whom the operator trusts.
	allowances []allowance
	readings   *readingQueue
	// sampled counts the chunks that have been read from holdings for proofs.
	sampled atomic.Int64
}

// Serve makes host answer challenges from the slices in holdings.
func Serve(host *network.Host, meta *metadata.Store, holdings store.Reader, node Node) {
	host.Handle(network.Proof, newProver(host, meta, holdings, node).serve)
}

func newProver(host *network.Host, meta *metadata.Store, holdings store.Reader, node Node) *prover {
	if node.Custody == nil {
		node.Custody = func(manifest.Hash) wire.Custody { return wire.Custody{} }
	}
	if node.Lists == nil {
		node.Lists = node.Keeper
	}
	if node.Counts == nil {
		node.Counts = func(manifest.Hash) bool { return true }
	}
	p := &prover{
		host: host, meta: meta, holdings: holdings, node: node,
		samples:     cmp.Or(node.Ration, NewRation()),
		inventories: network.NewSubnetLimiter(inventoryUnitsPerS, inventoryBurst),
		allowances:  []allowance{smallAllowance(node.Upload), trustedAllowance(node.Upload)},
	}
	p.readings = newReadingQueue(p.verify, p.uploads)
	if host.Self().Role == wire.Seed {
		p.allowances[0] = seedsAllowance(node.Upload)
	}
	return p
}

func (p *prover) serve(conn network.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // If setting the deadline fails, the read below fails too.
	r := wire.NewReader(conn)
	r.FieldLimit = maxChallengeBytes
	r.Weights = wire.RefuseWeights
	m, _ := r.Read()
	// A question whose asker has hung up gives up its place at the cap on upload.
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	go func() {
		defer cancel()
		_, _ = r.Read() // Nothing follows a question.
	}()
	var err error
	switch m := m.(type) {
	case *wire.Have:
		err = wire.Write(conn, p.inventory(conn, m.Model)...)
	case *wire.Challenge:
		if m.Whole {
			err = p.testify(ctx, conn, m)
		} else {
			err = wire.Write(conn, p.answer(conn, m)...)
		}
	default:
		return
	}
	if err == nil {
		<-ctx.Done() // Wait for the other end to hang up, since closing first could cut the answer short.
	}
}

// answer returns a proof for each position in a slice that an audit asks about, in order. At the first position that it cannot
// prove, it ends with a refusal.
func (p *prover) answer(from network.Conn, c *wire.Challenge) (messages []wire.Message) {
	fromTracker := slices.ContainsFunc(p.meta.Trackers(), func(t wire.Peer) bool { return t.ID == from.Remote() })
	// A donor that is checking its disk, or is stopping, promises nothing, so a tracker must not count a missing slice as a failed audit.
	unvouched := func() bool { return fromTracker && p.node.Checking() }
	for _, spot := range c.Spots {
		if !fromTracker && !p.samples.Allow(from.Subnet()) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		slice, ok := p.meta.Slice(spot.Ref)
		// The tracker sent its audit before it got the report that this node has dropped the slice, so the audit must not count as failed.
		// Damage that the audit itself finds drops a slice too, so after the reading only a deletion excuses it.
		wasGoing := p.node.Deleting(slice.Hash) || (!p.holdings.Durable(slice.Hash) && p.node.Dropped(slice.Hash))
		var made proof
		err := store.ErrMissing
		if ok && (!c.Keeper || p.keeps(c, slice)) {
			made, err = p.prove(slice, spot.Offset)
		}
		if err != nil {
			justDropped := (wasGoing || p.node.Deleting(slice.Hash)) && !p.holdings.Durable(slice.Hash)
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched() || (fromTracker && justDropped)})
		}
		messages = append(messages, made.messages(slice, spot)...)
	}
	return messages
}

// keeps reports whether the challenger may rely on this node's copy of a slice. A deletion that ends between the checks has made
// the slice cease to be durable, so that check comes last.
func (p *prover) keeps(c *wire.Challenge, slice manifest.Slice) bool {
	qualifies := !c.Keeper || p.node.Keeper()
	return qualifies && !p.node.Deleting(slice.Hash) && p.holdings.Durable(slice.Hash)
}

// prove makes the proof for one position in a slice, from the file that has the slice's name now.
func (p *prover) prove(slice manifest.Slice, offset int) (proof, error) {
	if !p.holdings.Durable(slice.Hash) || offset >= slice.Bytes {
		return proof{}, store.ErrMissing
	}
	if err := p.holdings.Reopen(slice.Hash); err != nil {
		return proof{}, err
	}
	return p.read(slice, offset)
}

// messages returns a proof as it is sent.
func (p proof) messages(slice manifest.Slice, spot wire.Spot) []wire.Message {
	return []wire.Message{
		&wire.Hashes{Ref: spot.Ref, Data: p.path},
		&wire.Chunks{Ref: spot.Ref, First: spot.Offset / slice.ChunkBytes, Count: 1, Data: p.leaf},
	}
}

// read makes the proof for one position in a slice, from the chunk that is on the disk.
func (p *prover) read(slice manifest.Slice, offset int) (proof, error) {
	hashes, err := p.holdings.Hashes(slice)
	if err != nil {
		return proof{}, err
	}
	p.sampled.Add(1)
	chunk, err := p.holdings.ReadChunks(slice, offset/slice.ChunkBytes, 1, nil)
	if err != nil {
		return proof{}, err
	}
	return prove(hashes, chunk, offset), nil
}
