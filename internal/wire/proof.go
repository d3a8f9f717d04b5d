package wire

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Challenge opens a stream of the proof protocol, on which a tracker audits a
// peer or a donor examines a witness. The answer is Hashes and then Chunks, or
// Refuse.
type Challenge struct {
	Ref    manifest.Ref
	Chunk  int
	Keeper bool // only a donor that means to keep the slice may answer
}

// Kind implements Message.
func (*Challenge) Kind() Kind { return KindChallenge }

func (m *Challenge) fields(c *codec) {
	c.ref(&m.Ref)
	bounded(c, &m.Chunk, manifest.MaxChunks-1)
	c.bool(&m.Keeper)
}
