package catalog

import (
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
)

// The root key can name a successor, whose own key may then sign charters in its place. Epochs are counted in eras, and an appointment
// holds only for the era after its own. So the root key ends one by going on two eras later, where no successor can outbid it.
const eraEpochs = 1 << 20

// Era returns the number of the charter's era.
func (c Charter) Era() uint64 { return c.Epoch / eraEpochs }

// Holder returns the key that signs the charter.
func (c Charter) Holder() Key {
	if c.Appointment != nil {
		return c.Successor
	}
	return c.Root
}

// WithSuccessor returns the root key's next charter, which names a successor, or none if that is zero. It ends the appointment that c
// or any of the others has made. A removal also ends one that was made in their eras, and that none of them shows.
func (c Charter) WithSuccessor(successor Key, others ...Charter) Charter {
	c.Epoch++
	for _, known := range slices.Concat(others, []Charter{c}) {
		switch {
		case known.Appointment != nil:
			c.Epoch = max(c.Epoch, (known.Era()+1)*eraEpochs)
		case known.Successor != Key{}, successor == Key{}:
			c.Epoch = max(c.Epoch, (known.Era()+2)*eraEpochs)
		}
	}
	c.Successor = successor
	c.Appointment = nil
	return c
}

// TakenOver returns the first charter of the successor that c names.
func (c Catalog) TakenOver() Charter {
	next := c.Charter
	next.Epoch = (c.Era() + 1) * eraEpochs
	next.Appointment = &c.SealedCharter
	return next
}

// Dismisses reports whether other is a successor's charter, and the root key has ended that appointment by c.
func (c Charter) Dismisses(other Charter) bool {
	return other.Appointment != nil && c.Era() > other.Era()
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
	inItsEra := c.Era() == named.Era()+1 && !slices.ContainsFunc(c.Thefts, func(theft Theft) bool { return theft.Epoch > c.Epoch })
	return c, appointed && inItsEra
}
