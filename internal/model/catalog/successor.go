package catalog

import (
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
)

// The root key can name a successor, whose own key may then sign charters in its place. Epochs are counted in eras, and an appointment
// holds only for the era after its own. So the root key ends one by going on two eras later, where no successor can outbid it.
const eraEpochs = 1 << 20

func (c Charter) era() uint64 { return c.Epoch / eraEpochs }

// Holder returns the key that signs the charter.
func (c Charter) Holder() Key {
	if c.Appointment != nil {
		return c.Successor
	}
	return c.Root
}

// WithSuccessor returns the root key's next charter, which names a successor, or none if that is zero. It ends any earlier appointment.
func (c Charter) WithSuccessor(successor Key) Charter {
	switch {
	case c.Appointment != nil:
		c.Epoch = (c.era() + 1) * eraEpochs
	case c.Successor != Key{}:
		c.Epoch = (c.era() + 2) * eraEpochs
	default:
		c.Epoch++
	}
	c.Successor = successor
	c.Appointment = nil
	return c
}

// TakenOver returns the first charter of the successor that c names.
func (c Catalog) TakenOver() Charter {
	next := c.Charter
	next.Epoch = (c.era() + 1) * eraEpochs
	next.Appointment = &c.SealedCharter
	return next
}

// dismisses reports whether other is a successor's charter, and the root key has ended that appointment by c.
func (c Charter) dismisses(other Charter) bool {
	return other.Appointment != nil && c.era() > other.era()
}

// openCharter decodes a sealed charter, and reports whether the root key that it names has signed it, or has appointed its signer.
func openCharter(sealed dsse.Envelope) (c Charter, genuine bool) {
	if !decode(sealed, charterType, &c) || !signedBy(sealed, c.Holder()) {
		return c, false
	}
	if c.Appointment == nil {
		return c, true
	}
	var named Charter
	byRoot := decode(*c.Appointment, charterType, &named) && signedBy(*c.Appointment, c.Root) && named.Root == c.Root
	appointed := byRoot && named.Successor == c.Successor && c.Successor != Key{}
	// A theft that is dated later would have nodes refuse the root key's charters.
	inItsEra := c.era() == named.era()+1 && !slices.ContainsFunc(c.Thefts, func(theft Theft) bool { return theft.Epoch > c.Epoch })
	return c, appointed && inItsEra
}
