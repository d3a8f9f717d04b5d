package trackerclient

import (
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ShutOut returns an error if the trackers that can be reached will not have this node:
// it is banned, its invite is revoked, or one end's protocol is too old for the other.
// Waiting does not mend those, though the node keeps asking in case they are mended.
func (c *Client) ShutOut() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shutOut()
}

func (c *Client) shutOut() (err error) {
	for _, l := range c.links {
		switch {
		case l.refusal != nil:
			err = l.refusal
		case l.session != nil || !l.tried:
			return nil
		}
	}
	return err
}

// noteRefusal records why a tracker will not have this node, or nil once it will.
func (c *Client) noteRefusal(l *link, refusal error) {
	if refusal != nil && l.refusal == nil {
		c.log.Warn("a tracker will not have this machine", "tracker", l.tracker, "reason", refusal)
	}
	l.refusal = refusal
}

// refusalIn returns what a failed dial says of the tracker's willingness, which is usually nothing.
func refusalIn(failure error) error {
	if mismatch, ok := errors.AsType[*network.VersionError](failure); ok {
		return fmt.Errorf("cannot talk to the tracker: %w", mismatch)
	}
	return nil
}

// takeDenial offers the tracker this node's catalogue if that is newer, since it may lift the denial.
func (s *session) takeDenial(m *wire.Denied) {
	s.client.noteRefusal(s.link, m)
	if s.client.metadata.Catalog().Version > m.CatalogVersion && len(s.queue) < maxBacklog {
		s.queue = append(s.queue, &wire.Catalog{Envelope: s.client.metadata.Envelope()})
		s.sendWithin(0)
	}
}
