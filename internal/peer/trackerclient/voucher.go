package trackerclient

import (
	"bytes"
	"os"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// loadVoucher returns the voucher that is saved at path, if there is one. A donor
// that has lost its voucher only goes through probation again.
func loadVoucher(path string) wire.Voucher {
	frame, _ := os.ReadFile(path)
	m, _ := wire.NewReader(bytes.NewReader(frame)).Read()
	if v, ok := m.(*wire.Voucher); ok {
		return *v
	}
	return wire.Voucher{}
}

// takeVoucher saves a voucher from the session's tracker, and shows it to all the trackers.
func (s *session) takeVoucher(v *wire.Voucher) {
	d := s.client
	if v.Tracker != s.link.tracker || !v.IsFor(d.host.Self().ID) || !d.setVoucher(*v) || d.voucherFile == "" {
		return
	}
	if err := durable.WriteFile(d.voucherFile, wire.Append(nil, v), 0o600); err != nil {
		d.log.Warn("the tracker's voucher is kept in memory only", "error", err)
	}
}

func (c *Client) setVoucher(v wire.Voucher) (changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.voucher == v {
		return false
	}
	c.voucher = v
	for s := range c.sessions {
		s.sendWithin(0)
	}
	return true
}
