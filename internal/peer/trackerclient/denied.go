package trackerclient

import (
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ShutOut returns an error if all the trackers that can be reached refuse this node, because it is banned, its invite is revoked,
// or one end's protocol is too old for the other. Waiting does not fix any of those, though the node keeps asking in case somebody does.
// The error may also be network.ErrTrackerFull, which waiting can fix.
func (c *Client) ShutOut() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trackers.shutOut()
}

// IsLasting reports whether an error from ShutOut is one that waiting does not fix.
func IsLasting(refusal error) bool {
	return refusal != nil && !errors.Is(refusal, network.ErrTrackerFull)
}

func (set *linkSet) shutOut() (err error) {
	for _, l := range set.links {
		switch {
		case l.refusal != nil:
			err = l.refusal
		case l.session != nil || !l.tried:
			return nil
		}
	}
	return err
}

func (set *linkSet) anyAdmits() bool {
	for s := range set.sessions {
		if s.greeted && s.link.refusal == nil {
			return true
		}
	}
	return false
}

// noteRefusal records why a tracker refuses this node. A nil refusal means that the tracker has accepted it.
func (set *linkSet) noteRefusal(l *link, refusal error) {
	if refusal != nil && l.refusal == nil {
		set.log.Warn("a tracker refuses to let this machine join the swarm", "tracker", l.tracker, "reason", refusal)
	}
	l.refusal = refusal
}

// refusalIn returns an error if the tracker is full, or its protocol version is incompatible. For any other failure it returns nil.
func refusalIn(failure error) error {
	if errors.Is(failure, network.ErrTrackerFull) {
		return network.ErrTrackerFull
	}
	if mismatch, ok := errors.AsType[*network.VersionError](failure); ok {
		return fmt.Errorf("cannot talk to the tracker: %w", mismatch)
	}
	return nil
}

// takeDenial records that the tracker refuses this node. If the node has another catalogue, it sends that, since it may lift the refusal.
func (s *session) takeDenial(m *wire.Denied) {
	s.client.trackers.noteRefusal(s.link, m)
	if m.Why == wire.Banned && !s.client.trackers.anyAdmits() {
		s.client.host.NoteBanned()
	}
	own := s.client.metadata.Catalog().Stamp()
	mayLift := own.Version > m.CatalogVersion || (own.Version > 0 && own.Digest != m.CatalogDigest)
	if mayLift && len(s.queue) < maxBacklog {
		s.queue = append(s.queue, &wire.Catalog{Envelope: s.client.metadata.Envelope()})
		s.sendWithin(0)
	}
}

// takeAdmission records that the tracker accepts this node, whatever it or another has said before.
func (s *session) takeAdmission() {
	for _, l := range s.client.trackers.links {
		if denial, ok := errors.AsType[*wire.Denied](l.refusal); ok && denial.Why == wire.Banned {
			s.client.host.NoteAdmitted()
		}
	}
	s.client.trackers.noteRefusal(s.link, nil)
}
