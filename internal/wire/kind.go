package wire

// Kind says which message a frame holds. A number is never reused.
type Kind uint8

// Between two peers that exchange slices.
const (
	KindGreeting Kind = 1 + iota
	KindFollow
	KindWatch
	KindHave
	KindRequest
	KindHashes
	KindChunks
	KindRefuse
)

// message returns an empty message of kind k, or nil if k is unknown.
func (k Kind) message() Message {
	switch k {
	case KindGreeting:
		return new(Greeting)
	case KindFollow:
		return new(Follow)
	case KindWatch:
		return new(Watch)
	case KindHave:
		return new(Have)
	case KindRequest:
		return new(Request)
	case KindHashes:
		return new(Hashes)
	case KindChunks:
		return new(Chunks)
	case KindRefuse:
		return new(Refuse)
	}
	return nil
}

// Known reports whether this version understands frames of kind k.
func (k Kind) Known() bool { return k.message() != nil }
