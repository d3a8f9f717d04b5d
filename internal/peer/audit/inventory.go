package audit

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// No tracker knows who still has which slice of a retired version, so a donor can ask another. The question is an empty Have
// message in place of a challenge. The answer is a series of them, of which only the last is empty. It proves nothing, and serves
// only to order deletions.
const (
	// inventoryBatch is how many slices one message lists at most, which keeps it within wire.MaxPeerFieldBytes.
	inventoryBatch = 8192
	// inventorySamples is how many samples one answer counts as, against the asker's limit.
	inventorySamples = 4
)

// Inventory returns the indexes of the slices of a retired version that a donor says that it keeps.
func Inventory(ctx context.Context, host *network.Host, donor wire.Peer, m *manifest.Manifest) (indexes []uint32, _ error) {
	conn, err := host.Dial(ctx, donor, network.Proof, network.DialOptions{AllowRelay: true})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := wire.Write(conn, &wire.Have{Model: m.ID()}); err != nil {
		return nil, err
	}
	r := wire.NewReader(conn)
	r.FieldLimit = wire.MaxPeerFieldBytes
	r.Weights = wire.RefuseWeights
	for len(indexes) <= m.Len() {
		message, err := r.Read()
		if err != nil {
			return nil, err
		}
		have, ok := message.(*wire.Have)
		if !ok || slices.ContainsFunc(have.Whole, func(i uint32) bool { return int64(i) >= int64(m.Len()) }) {
			break
		}
		if len(have.Whole) == 0 {
			slices.Sort(indexes)
			return slices.Compact(indexes), nil
		}
		indexes = append(indexes, have.Whole...)
	}
	return nil, wire.ErrMalformed
}

// inventory answers Inventory. Only a donor does, since what a chatter holds tells of its owner's chats.
func (p *prover) inventory(from network.Conn, model manifest.ModelID) (messages []wire.Message) {
	if !p.node.Keeper() || !p.samples.Allow(from.Subnet()) {
		return []wire.Message{&wire.Refuse{Busy: true}}
	}
	p.samples.Charge(from.Subnet(), inventorySamples-1)
	var kept []uint32
	for _, m := range p.meta.All() { // The asker may be the first to have heard that the version is retired.
		for i := 0; m.ID() == model && i < m.Len(); i++ {
			if p.keeps(new(wire.Challenge), m.Slice(i)) {
				kept = append(kept, uint32(i))
			}
		}
	}
	for batch := range slices.Chunk(kept, inventoryBatch) {
		messages = append(messages, &wire.Have{Model: model, Whole: batch})
	}
	return append(messages, &wire.Have{Model: model})
}
