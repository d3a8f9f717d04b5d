package wire

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// MaxSpots is the most places that one Challenge may ask about.
const MaxSpots = 32

// Challenge opens a stream of the proof protocol, on which a tracker audits a
// peer or a donor examines a witness. Each spot is answered in turn, by a Hashes
// with a path through the slice's hash tree and then a Chunks with the leaf at
// the end of that path. A Refuse ends the answer early.
type Challenge struct {
	Spots  []Spot
	Keeper bool // only a donor that means to keep the slices may answer
}

// Spot is one byte of a slice.
type Spot struct {
	Ref    manifest.Ref
	Offset int
}

// Kind implements Message.
func (*Challenge) Kind() Kind { return KindChallenge }

func (m *Challenge) fields(c *codec) {
	list(c, &m.Spots, MaxSpots, func(c *codec, s *Spot) {
		c.ref(&s.Ref)
		number(c, &s.Offset)
	})
	c.bool(&m.Keeper)
}
