package wire

import "crypto/ed25519"

// Voucher is a tracker's signed statement that a donor has passed probation. The tracker sends it to the
// donor, which keeps it and shows it in every Hello. So the donor's copies count at once on the other
// trackers, and on one that has lost its memory. The zero value is no voucher.
type Voucher struct {
	Tracker   PeerID
	Signature [ed25519.SignatureSize]byte
}

// NewVoucher returns a voucher for a donor, signed with the tracker's key.
func NewVoucher(tracker ed25519.PrivateKey, donor PeerID) *Voucher {
	return &Voucher{
		Tracker:   PeerID(tracker.Public().(ed25519.PublicKey)),
		Signature: [ed25519.SignatureSize]byte(ed25519.Sign(tracker, vouchedText(donor))),
	}
}

// IsFor reports whether v.Tracker signed v for this donor. Whether that is one of
// the swarm's trackers is for the caller to check.
func (v *Voucher) IsFor(donor PeerID) bool {
	return *v != Voucher{} && ed25519.Verify(v.Tracker[:], vouchedText(donor), v.Signature[:])
}

func vouchedText(donor PeerID) []byte {
	return append([]byte("kestrel established donor\x00"), donor[:]...)
}

// Kind implements Message.
func (*Voucher) Kind() Kind { return KindVoucher }

func (v *Voucher) fields(c *codec) { c.voucher(v) }

// voucher encodes or decodes a Voucher. It must never gain a field, because in a Hello other fields follow it.
func (c *codec) voucher(v *Voucher) {
	c.fixed(v.Tracker[:])
	c.fixed(v.Signature[:])
}
