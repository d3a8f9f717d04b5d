package wire

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A tracker answers every query with exactly one message, in the order asked,
// so queries carry no numbers.
//
//	Lookup, FindNeighbours  ->  Sources
//	GetDemand               ->  Demands
//	GetManifest             ->  Manifest (a tracker may ask this of a peer, too)
//	GetStatus               ->  Status   (needs no Hello)

// These constants limit the size of a peer's queries to a tracker, and of the answers.
const (
	MaxLookupRefs = 256
	// MaxSources is the most sources that a tracker names for one slice.
	MaxSources    = 16
	MaxNeighbours = 128
	MaxNameBytes  = 256
)

// MaxPause is the longest pause that an answer may ask for.
const MaxPause = 5 * time.Minute

// pause visits the last field of an answer to a query.
func (c *codec) pause(ms *int) {
	if !c.ended() {
		bounded(c, ms, int(MaxPause.Milliseconds()))
	}
}

// Lookup asks where some slices are, and says that the sender is about to
// fetch them.
type Lookup struct {
	Class Class
	Refs  []manifest.Ref
	// Unlisted asks the tracker not to suggest the sender to other peers as a source of these slices.
	Unlisted bool
	// Keepers asks only for holders whose copies would let the sender safely delete its own. It implies Unlisted.
	Keepers bool
}

// Kind implements Message.
func (*Lookup) Kind() Kind { return KindLookup }

func (m *Lookup) fields(c *codec) {
	c.class(&m.Class)
	list(c, &m.Refs, MaxLookupRefs, (*codec).ref)
	c.bool(&m.Unlisted)
	c.bool(&m.Keepers)
}

// FindNeighbours asks for peers that have or are fetching the slices of a model
// that are most in demand.
type FindNeighbours struct {
	Model manifest.ModelID
	Count int
	// BirthdayReach, unless it is zero, asks that one of the peers have this reach, which the sender can meet only by a birthday punch.
	BirthdayReach Reach
}

// Kind implements Message.
func (*FindNeighbours) Kind() Kind { return KindFindNeighbours }

func (m *FindNeighbours) fields(c *codec) {
	c.model(&m.Model)
	bounded(c, &m.Count, MaxNeighbours)
	if !c.ended() {
		bounded(c, &m.BirthdayReach, ReachSymmetric)
	}
}

// Sources is a tracker's answer that names peers. It has one list for each slice of a Lookup, or a single list
// for FindNeighbours. A peer that is in many lists is encoded in full only once.
type Sources struct {
	Lists [][]Source
	// PauseMs is how long the receiver is to wait before it sends this server the same kind of query about the same model.
	PauseMs int
}

// Kind implements Message.
func (*Sources) Kind() Kind { return KindSources }

func (m *Sources) fields(c *codec) {
	// When decoding, listed holds the sources that have been written out in full so far.
	var listed []*Source
	// When encoding, positions numbers the sources already written out, from 1.
	// A single list has no repeats, and needs no map.
	var positions map[PeerID]int
	if len(m.Lists) > 1 {
		positions = make(map[PeerID]int)
	}
	list(c, &m.Lists, MaxLookupRefs, func(c *codec, sources *[]Source) {
		list(c, sources, MaxNeighbours, func(c *codec, s *Source) {
			position := positions[s.ID]
			bounded(c, &position, len(listed))
			if position == 0 {
				c.source(s)
				if c.decoding {
					listed = append(listed, s)
				} else if positions != nil {
					positions[s.ID] = len(positions) + 1
				}
				return
			}
			if c.decoding {
				*s = *listed[position-1]
			}
			c.bool(&s.Whole)
		})
	})
	c.pause(&m.PauseMs)
}

// GetDemand asks which slices of a model chats are likely to use.
type GetDemand struct {
	Model manifest.ModelID
	// Known is the Digest of the list that the sender has already, or zero.
	Known uint64
}

// Kind implements Message.
func (*GetDemand) Kind() Kind { return KindGetDemand }

func (m *GetDemand) fields(c *codec) {
	c.model(&m.Model)
	number(c, &m.Known)
}

// Demand says how often chats use a slice. The field Of counts the chatters that reached the slice's layer, and
// Asked counts those of them that used the slice.
type Demand struct {
	Index     uint32
	Asked, Of int
}

// Demands lists the slices of a model that chats use most, in answer to GetDemand. It also includes one slice of the deepest layer
// that any chat has reached.
type Demands struct {
	Slices []Demand
	// Digest names the whole list, for the next GetDemand. It is zero if the sender makes no patches.
	Digest uint64
	// Patch means that Slices has only the changes to the list that GetDemand.Known names. Each entry then replaces any
	// earlier one for its slice, and takes the slice off the list if its Asked is zero.
	Patch bool
	// PauseMs is as in Sources.
	PauseMs int
}

// Kind implements Message.
func (*Demands) Kind() Kind { return KindDemands }

func (m *Demands) fields(c *codec) {
	list(c, &m.Slices, MaxIndexes, func(c *codec, d *Demand) {
		number(c, &d.Index)
		number(c, &d.Asked)
		number(c, &d.Of)
	})
	number(c, &m.Digest)
	c.bool(&m.Patch)
	c.pause(&m.PauseMs)
}

// GetManifest asks for the manifest that the catalogue lists under a name. A staged model's is asked for as @ and its hash.
type GetManifest struct {
	Name string
	// InParts means that the sender can take the answer as ManifestPart messages.
	InParts bool
	// WaitsInLine means that the sender goes on waiting while it is sent empty parts.
	WaitsInLine bool
}

// Kind implements Message.
func (*GetManifest) Kind() Kind { return KindGetManifest }

func (m *GetManifest) fields(c *codec) {
	c.string(&m.Name, MaxNameBytes)
	c.bool(&m.InParts)
	if c.ended() {
		return
	}
	c.bool(&m.WaitsInLine)
}

// ManifestPart carries the next bytes of a long manifest, to a peer that has set GetManifest.InParts. An empty Manifest
// follows the last part, and the parts together are its Raw. Any message that answers no query may come between them.
//
// A peer that has set GetManifest.WaitsInLine may have to wait for the first part. It is sent an empty one in each Heartbeat meanwhile.
type ManifestPart struct {
	Raw []byte
	// Holders, in an empty part, names some volunteers that use the model. They may be asked for the manifest meanwhile.
	Holders []Peer
}

// MaxManifestHolders is the most peers that one ManifestPart may name.
const MaxManifestHolders = 3

// Kind implements Message.
func (*ManifestPart) Kind() Kind { return KindManifestPart }

func (m *ManifestPart) fields(c *codec) {
	c.bytes(&m.Raw, MaxPeerFieldBytes)
	if c.ended() {
		return
	}
	list(c, &m.Holders, MaxManifestHolders, (*codec).peer)
}

// Manifest carries a model's manifest, in answer to GetManifest.
type Manifest struct {
	// Raw is the manifest's bytes. It is empty if the sender does not have the manifest.
	Raw []byte
	// Unsure means that the tracker has no such manifest, but that a seed which
	// it has not heard from just now might have it.
	Unsure bool
	// Profile is the model's usage profile, if the sender has it.
	Profile []byte
}

// Kind implements Message.
func (*Manifest) Kind() Kind { return KindManifest }

func (m *Manifest) fields(c *codec) {
	c.bytes(&m.Raw, MaxFieldBytes)
	c.bool(&m.Unsure)
	if c.ended() {
		return
	}
	c.bytes(&m.Profile, MaxFieldBytes)
}
