package audit

import (
	"context"
	"errors"
	"os"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An item is one spot of a challenge that asks for whole slices.
type item struct {
	wire.Spot
	target
	// held means that the challenger may rely on this node for the slice.
	held bool
	// custody is how the node kept the slice when the challenge arrived.
	custody wire.Custody
}

// testify answers a donor that wants to delete its own copies. Each slice's answer is sent as soon as the slice has been read.
func (p *prover) testify(ctx context.Context, to network.Conn, c *wire.Challenge) error {
	signed := p.meta.Catalog()
	trusted := signed.Trusts(signed.Credential(to.Remote(), catalog.Key(to.Ticket())))
	allowances := p.allowances
	if !trusted {
		allowances = allowances[:1]
	}
	items, targets := p.itemsOf(c)
	q, retryAfter := p.readings.admit(asker{to.Subnet(), trusted}, targets)
	if q == nil {
		return wire.Write(to, &wire.Refuse{Ref: c.Spots[0].Ref, Busy: true, RetryAfterMs: retryAfter.Milliseconds()})
	}
	defer q.close()
	send := func(messages ...wire.Message) error {
		return q.send(func() error { return wire.Write(to, messages...) })
	}
	for i, spot := range c.Spots {
		excuse := &wire.Refuse{Ref: spot.Ref, Busy: true}
		if i == len(items) {
			return send(excuse)
		}
		it := items[i]
		// A donor that leaves may ask about many slices that this donor lacks, which costs no reading. Others count those
		// questions too, since what they hold tells of their owners' chats.
		var spent *allowance
		if it.held || !p.node.Keeper() {
			if spent = spend(allowances, to.Subnet()); spent == nil {
				return send(excuse)
			}
		}
		answer := []wire.Message{&wire.Refuse{Ref: spot.Ref}}
		if it.held && spot.Offset < it.slice.Bytes {
			if err := spent.charge(ctx, to.Subnet(), it.slice.Bytes, p.host.OnLAN(to)); err != nil {
				return err
			}
			made, err := p.proveWhole(ctx, q, c, it)
			// A plain refusal would say that this node lacks the slice.
			if ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
				return send(excuse)
			}
			// An import takes the place of the node's own file if that goes during the reading.
			it.custody.Imported = it.custody.Imported || p.node.Custody(it.slice.Hash).Imported
			if err == nil {
				verified := &wire.Verified{Ref: spot.Ref, Custody: it.custody}
				answer = append([]wire.Message{verified}, made.messages(it.slice, spot)...)
			}
		}
		if err := send(answer...); err != nil {
			return err
		}
	}
	return nil
}

// itemsOf returns the items of a challenge, as far as QuestionBytes reaches, and the targets that they need read.
func (p *prover) itemsOf(c *wire.Challenge) (items []item, targets []target) {
	bytes := 0
	for i := 0; i < len(c.Spots) && bytes < QuestionBytes; i++ {
		it := item{Spot: c.Spots[i]}
		if it.target, it.held = p.find(c, i); it.held {
			it.custody = p.node.Custody(it.slice.Hash)
			targets = append(targets, it.target)
			bytes += it.slice.Bytes
		}
		items = append(items, it)
	}
	return items, targets
}

// find returns the slice of a challenge's spot i, if the challenger may rely on this node for it.
func (p *prover) find(c *wire.Challenge, i int) (_ target, held bool) {
	slice, known := p.meta.KeptSlice(c.Spots[i].Ref)
	if !known && i < len(c.Hashes) && p.node.Find != nil {
		slice, known = p.node.Find(c.Hashes[i])
	}
	if known && p.keeps(c, slice) {
		return target{slice: slice}, true
	}
	if p.node.Served != nil && i < len(c.Hashes) && !c.Keeper {
		slice, held = p.node.Served.Find(c.Hashes[i])
	}
	return target{slice: slice, retired: true}, held
}

// proveWhole has all of an item's slice verified, and makes the proof.
func (p *prover) proveWhole(ctx context.Context, q *question, c *wire.Challenge, it item) (proof, error) {
	if it.retired {
		hashes, err := q.read(ctx, it.target, it.Ref)
		if err != nil {
			return proof{}, err
		}
		chunk, err := p.node.Served.ReadChunk(hashes, it.Offset/it.slice.ChunkBytes)
		if err != nil {
			return proof{}, err
		}
		return prove(hashes, chunk, it.Offset), nil
	}
	made, err := p.prove(it.slice, it.Offset)
	if err == nil {
		_, err = q.read(ctx, it.target, it.Ref)
	}
	if err == nil { // Reopening syncs the file, which may have been written to during the reading.
		err = p.holdings.Reopen(it.slice.Hash)
	}
	// The last step is to ask again whether the slice is kept, because its deletion may have begun during the reading.
	if err == nil && !p.keeps(c, it.slice) {
		err = store.ErrMissing
	}
	return made, err
}

// verify implements readingQueue.verify.
func (p *prover) verify(t target) (manifest.ChunkHashes, error) {
	if t.retired {
		return p.node.Served.Verify(t.slice.Hash)
	}
	return manifest.ChunkHashes{}, p.holdings.VerifyOnDisk(t.slice.Hash)
}

// uploads implements readingQueue.uploads. Only a seed counts them, since a chat has other sources than any one donor.
func (p *prover) uploads() int64 {
	if files, isSeed := p.holdings.(*store.Origin); isSeed {
		return files.Reads() - p.sampled.Load()
	}
	return 0
}
