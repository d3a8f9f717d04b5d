package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// No tracker knows who still has which slice of a retired version, or who is about to delete one, so a donor can ask another. The
// question is an empty Have message in place of a challenge. The answer is two lists, each a series of such messages of which only the
// last is empty. It proves nothing, and serves only to order deletions.
const (
	// inventoryBatch is how many slices one message lists at most, which keeps it within wire.MaxPeerFieldBytes.
	inventoryBatch = 8192
	// An answer costs the asker's subnet one unit, and one more for each inventoryUnit slices of the version. Donors that shrink
	// together ask each other many times, and may share a subnet.
	inventoryUnit      = 256
	inventoryUnitsPerS = 128
	inventoryBurst     = 4096
)

// ErrBusy reports a donor that is asked for its inventory too often, and will give it a little later.
var ErrBusy = errors.New("the donor is asked for its inventory too often")

// An Inventory lists, by their indexes, the slices of one version that a donor says that it has.
type Inventory struct {
	// Undecided lists those that it may be about to delete, or has yet to verify, and Kept the others.
	Kept, Undecided []uint32
	// Invite is the key of the named invite that the donor presented in its handshake.
	Invite catalog.Key
}

// AskInventory returns a donor's inventory of a version.
func AskInventory(ctx context.Context, host *network.Host, donor wire.Peer, m *manifest.Manifest) (inv Inventory, _ error) {
	conn, err := host.Dial(ctx, donor, network.Proof, network.DialOptions{AllowRelay: true})
	if err != nil {
		return inv, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := wire.Write(conn, &wire.Have{Model: m.ID()}); err != nil {
		return inv, err
	}
	r := wire.NewReader(conn)
	r.FieldLimit = wire.MaxPeerFieldBytes
	r.Weights = wire.RefuseWeights
	inv.Kept, err = readIndexes(r, m)
	inv.Invite = catalog.Key(conn.Ticket())
	if err == nil {
		inv.Undecided, err = readIndexes(r, m)
	}
	return inv, err
}

// readIndexes reads one of an inventory's lists.
func readIndexes(r *wire.Reader, m *manifest.Manifest) (indexes []uint32, _ error) {
	for len(indexes) <= m.Len() {
		message, err := r.Read()
		if err != nil {
			return nil, err
		}
		if refusal, ok := message.(*wire.Refuse); ok && refusal.Busy {
			return nil, ErrBusy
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

// inventory answers AskInventory. Only a donor does, since what a chatter holds tells of its owner's chats.
func (p *prover) inventory(from network.Conn, model manifest.ModelID) (messages []wire.Message) {
	if lists := p.node.Lists(); !lists || !p.inventories.Allow(from.Subnet()) {
		return []wire.Message{&wire.Refuse{Busy: lists}}
	}
	var kept, undecided []uint32
	for _, m := range p.meta.All() { // The asker may be the first to have heard that the version is retired.
		if m.ID() != model {
			continue
		}
		p.inventories.Charge(from.Subnet(), m.Len()/inventoryUnit)
		for i := range m.Len() {
			hash := m.Slice(i).Hash
			switch marked := p.node.Deleting(hash); { // The mark is read first, as in keeps.
			case !p.holdings.Durable(hash):
			case marked, !p.node.Counts(hash):
				undecided = append(undecided, uint32(i))
			default:
				kept = append(kept, uint32(i))
			}
		}
	}
	for _, list := range [][]uint32{kept, undecided} {
		for batch := range slices.Chunk(list, inventoryBatch) {
			messages = append(messages, &wire.Have{Model: model, Whole: batch})
		}
		messages = append(messages, &wire.Have{Model: model})
	}
	return messages
}
