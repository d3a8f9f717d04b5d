package wire

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// MaxSpots is the most positions in slices that one Challenge may ask a peer to prove.
const MaxSpots = 32

// MaxHashedSpots is the most in a Challenge that has Hashes. With more, it could be longer than a peer accepts.
const MaxHashedSpots = 16

// Challenge asks a peer to prove that it has some slices. A tracker sends it to audit a peer, and a
// donor sends it to another before it deletes its own copy. The peer answers each position in turn:
// with a Hashes message that holds a path through the slice's hash tree, and then a Chunks message
// with the leaf at the end of that path. A Refuse message ends the answer early.
type Challenge struct {
	Spots []Spot
	// Keeper means that the peer may answer only if it is a donor that intends to keep the slices.
	Keeper bool
	// Whole means that the asker will delete its own copies on the strength of the answer. The peer must read and
	// verify all of each slice, must not be about to delete it, and says so with a Verified message before the proof.
	// A Refuse message then ends the answer only if it is Busy.
	Whole bool
	// Hashes is empty, or has a hash for each spot. By that hash, unless it is zero, a witness that lacks the spot's manifest
	// can find the slice. Only a Whole challenge has any.
	Hashes []manifest.Hash
}

// A Spot is a position in a slice, whose content a challenged peer must prove that it has.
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
	c.bool(&m.Whole)
	list(c, &m.Hashes, MaxHashedSpots, func(c *codec, h *manifest.Hash) { c.fixed(h[:]) })
}

// Verified says that the sender has just read all of a slice from its disk, found it sound, and is keeping it.
type Verified struct {
	Ref manifest.Ref
	Custody
}

// Custody says how a witness keeps a slice.
type Custody struct {
	// Imported means that the slice lies in a file of the witness's owner, which any other program may delete.
	Imported bool
	// Pinned means that no tracker can have the copy evicted, or that none needs to. It counts for a donor of any rank.
	Pinned bool
}

// Kind implements Message.
func (*Verified) Kind() Kind { return KindVerified }

func (m *Verified) fields(c *codec) {
	c.ref(&m.Ref)
	c.bool(&m.Imported)
	c.bool(&m.Pinned)
}
