package tracker

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A long manifest can take minutes to send, when a crowd shares the tracker's uplink. So it is sent in parts,
// between which a ban or a call can pass. Answers cannot, since they must keep the order of their queries.

// A partedManifest is an answer to GetManifest that the outbox is to send as ManifestPart messages.
type partedManifest struct {
	*wire.Manifest
	model manifest.ModelID
	// waitsInLine is what the query has said. See wire.GetManifest.
	waitsInLine bool
}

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
func (o *outbox) sendInParts(m partedManifest) error {
	added := make(chan struct{}, 1)
	o.setAdded(added)
	defer o.setAdded(nil)
	noteSent := func(int) {}
	if m.waitsInLine {
		place := o.session.tracker.manifests.join(o.session.conn.Subnet())
		defer place.leave()
		switch err := o.awaitPlace(place, m.model, added); {
		case errors.Is(err, errLeftLine):
			return o.send([]wire.Message{new(wire.Manifest)})
		case err != nil:
			return err
		}
		noteSent = place.noteSent
	}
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
			noteSent(n)
		}
	}
	return o.send([]wire.Message{&wire.Manifest{Profile: m.Profile}})
}

func (o *outbox) setAdded(added chan<- struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.added = added
}

var errLeftLine = errors.New("the peer has got the manifest from another")

// awaitPlace blocks until a place is granted. Meanwhile it tells the peer that it is in line and who else has the
// manifest, and sends the messages that may overtake.
func (o *outbox) awaitPlace(place *manifestPlace, model manifest.ModelID, added <-chan struct{}) error {
	left := make(chan struct{}, 1)
	o.leftLine.Store(&left)
	defer o.leftLine.Store(nil)
	// The first word waits a moment, since on a fast uplink the line moves sooner than that.
	remind := time.NewTimer(wire.Heartbeat / 10)
	defer remind.Stop()
	for {
		messages := o.takeOvertakers()
		if len(messages) == 0 {
			select {
			case <-place.granted:
				return nil
			case <-o.session.ctx.Done():
				return o.session.ctx.Err()
			case <-left:
				return errLeftLine
			case <-added:
			case <-remind.C:
				remind.Reset(wire.Heartbeat)
				place.queue.review()
				messages = append(messages, &wire.ManifestPart{Holders: o.session.manifestHolders(model)})
			}
		}
		if err := o.send(messages); err != nil {
			return err
		}
	}
}

// leaveLine ends the peer's wait for a place, if there is one.
func (o *outbox) leaveLine() {
	if left := o.leftLine.Load(); left != nil {
		select {
		case *left <- struct{}{}:
		default:
		}
	}
}

// manifestHolders returns a few volunteers that have a model's manifest. Those are the sources of its first slice, which every chat needs.
func (s *session) manifestHolders(model manifest.ModelID) (holders []wire.Peer) {
	t := s.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if !s.current {
		return nil
	}
	for _, source := range t.index.Sources(s.peer, manifest.Ref{Model: model}, time.Now()) {
		if source.Role != wire.Seed && len(holders) < wire.MaxManifestHolders {
			holders = append(holders, source.Peer)
		}
	}
	return holders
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
