package trackerclient

import (
	"bytes"
	"os"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// loadVoucher returns the voucher that is saved at path, or a zero one. A voucher is a tracker's signed statement
// that a donor has passed its probation, so a donor that has lost it only has to pass probation again.
func loadVoucher(path string) wire.Voucher {
	frame, _ := os.ReadFile(path)
	m, _ := wire.NewReader(bytes.NewReader(frame)).Read()
	if v, ok := m.(*wire.Voucher); ok {
		return *v
	}
	return wire.Voucher{}
}

// takeVoucher saves a voucher from the session's tracker, and sends it to all the trackers.
func (s *session) takeVoucher(v *wire.Voucher) {
	c := s.client
	valid := v.Tracker == s.link.tracker && v.IsFor(c.host.Self().ID)
	if !valid {
		return
	}
	if changed := c.setVoucher(*v); !changed || c.voucherFile == "" {
		return
	}
	if err := durable.WriteFile(c.voucherFile, wire.Append(nil, v), 0o600); err != nil {
		c.log.Warn("cannot save the tracker's record that this donor is reliable, so after a restart its copies may not count until it has been audited again", "error", err)
	}
}

func (c *Client) setVoucher(v wire.Voucher) (changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.voucher == v {
		return false
	}
	c.voucher = v
	for s := range c.trackers.sessions {
		s.sendWithin(0)
	}
	return true
}
