package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A long manifest can take minutes to send, when a crowd shares the tracker's uplink. So it is sent in parts,
// between which a ban or a call can pass. Answers cannot, since they must keep the order of their queries.

// A partedManifest is an answer to GetManifest that the outbox is to send as ManifestPart messages.
type partedManifest struct{ *wire.Manifest }

func isParted(m wire.Message) bool {
	_, parted := m.(partedManifest)
	return parted
}

func isAnswer(m wire.Message) bool {
	switch m.Kind() {
	case wire.KindSources, wire.KindDemands, wire.KindManifest, wire.KindStatus, wire.KindPeers:
		return true
	}
	return false
}

// sendInParts writes a manifest's parts, and the Manifest that ends them.
func (o *outbox) sendInParts(m *wire.Manifest) error {
	added := make(chan struct{}, 1)
	o.setAdded(added)
	defer o.setAdded(nil)
	var frame []byte
	for batch := range slices.Chunk(m.Raw, batchBytes) {
		// The rate limits are charged for a whole batch at once, since a small write would skip the operator's.
		for unpaidBytes := len(batch); len(batch) > 0; unpaidBytes = 0 {
			if err := o.awaitTurn(unpaidBytes, added); err != nil {
				return err
			}
			// Nothing can overtake a part that has been written, and on a crowded line a whole batch takes many seconds.
			n := network.FitWindow(o.session.conn, len(batch))
			frame = wire.Append(frame[:0], &wire.ManifestPart{Raw: batch[:n]})
			batch = batch[n:]
			if err := o.writeNow(frame); err != nil {
				return err
			}
		}
	}
	return o.send([]wire.Message{&wire.Manifest{Profile: m.Profile}})
}

func (o *outbox) setAdded(added chan<- struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.added = added
}

// awaitTurn blocks until the path has room, and the rate limits allow some bytes. Meanwhile it sends the messages that may overtake.
func (o *outbox) awaitTurn(bytes int, added <-chan struct{}) error {
	s := o.session
	turn := make(chan error, 1)
	go func() {
		err := network.AwaitWindow(s.conn, time.Now().Add(wire.Lease))
		if err == nil {
			err = s.allowance.awaitUplink(s.ctx, s.tracker.cfg.Uplink, s.conn.Subnet(), bytes)
		}
		turn <- err
	}()
	for {
		if err := o.send(o.takeOvertakers()); err != nil {
			return err
		}
		select {
		case <-added:
		case err := <-turn:
			return err
		}
	}
}

// takeOvertakers takes all but the answers out of the queue. Only answers count in queuedBytes, so that stays as it is.
func (o *outbox) takeOvertakers() (taken []wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var answers []wire.Message
	for _, m := range o.queue {
		if isAnswer(m) {
			answers = append(answers, m)
		} else {
			taken = append(taken, m)
		}
	}
	o.queue = answers
	return taken
}
