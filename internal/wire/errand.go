package wire

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Errand asks a dialable volunteer to fetch a slice whose holders the sender cannot
// reach. It is all that the sender says on a connection of its own. The volunteer
// sends it back to accept, and closes the connection to decline.
type Errand struct {
	Ref   manifest.Ref
	Class Class
}

// Kind implements Message.
func (*Errand) Kind() Kind { return KindErrand }

func (m *Errand) fields(c *codec) {
	c.ref(&m.Ref)
	c.class(&m.Class)
}
