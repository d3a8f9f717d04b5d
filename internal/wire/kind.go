package wire

// Kind says which message a frame holds. A number is never reused.
type Kind uint8

// These kinds of message pass between two peers that exchange slices.
const (
	KindGreeting Kind = 1 + iota
	KindFollow
	KindWish
	KindHave
	KindRequest
	KindHashes
	KindChunks
	KindRefuse
	KindPing
)

// These kinds of message pass between a peer and a tracker. KindChallenge also starts a proof between two peers.
const (
	KindHello Kind = 32 + iota
	KindState
	KindCatalog
	KindReport
	KindOrders
	KindChallenge
	KindLookup
	KindFindNeighbours
	KindSources
	KindGetDemand
	KindDemands
	KindGetManifest
	KindManifest
	KindGetStatus
	KindStatus
	KindDenied
	KindGetPeers
	KindPeers
)

// KindAbandon is the kind of the message in which a peer says that it has stopped waiting for some queries.
const KindAbandon Kind = 54

// KindVoucher is the kind of the message in which a tracker certifies that a donor has passed probation.
const KindVoucher Kind = 56

// KindVerified is the kind of the message in which a witness says that it has just verified a whole slice.
const KindVerified Kind = 57

// KindManifestPart is the kind of the messages in which a tracker sends a long manifest.
const KindManifestPart Kind = 58

// KindFull is the kind of the message in which a tracker says that it has no room for a peer.
const KindFull Kind = 63

// KindAttach is the kind of the first message that a peer sends to a stand-in.
const KindAttach Kind = 96

// KindRollCall is the kind of the first message that each donor sends in a visit of the roll call.
const KindRollCall Kind = 97

// These kinds of message pass between a peer and a tracker, to get connections through NAT.
const (
	KindRegister Kind = 64 + iota
	KindObserved
	KindReachability
	KindCall
	KindReply
	KindKeepAlive
)

// message returns an empty message of kind k, or nil if k is unknown.
func (k Kind) message() Message {
	switch k {
	case KindGreeting:
		return new(Greeting)
	case KindFollow:
		return new(Follow)
	case KindWish:
		return new(Wish)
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
	case KindPing:
		return new(Ping)
	case KindHello:
		return new(Hello)
	case KindState:
		return new(State)
	case KindCatalog:
		return new(Catalog)
	case KindReport:
		return new(Report)
	case KindOrders:
		return new(Orders)
	case KindChallenge:
		return new(Challenge)
	case KindLookup:
		return new(Lookup)
	case KindFindNeighbours:
		return new(FindNeighbours)
	case KindSources:
		return new(Sources)
	case KindGetDemand:
		return new(GetDemand)
	case KindDemands:
		return new(Demands)
	case KindAbandon:
		return new(Abandon)
	case KindGetManifest:
		return new(GetManifest)
	case KindManifest:
		return new(Manifest)
	case KindManifestPart:
		return new(ManifestPart)
	case KindGetStatus:
		return new(GetStatus)
	case KindStatus:
		return new(Status)
	case KindVoucher:
		return new(Voucher)
	case KindVerified:
		return new(Verified)
	case KindFull:
		return new(Full)
	case KindDenied:
		return new(Denied)
	case KindGetPeers:
		return new(GetPeers)
	case KindPeers:
		return new(Peers)
	case KindAttach:
		return new(Attach)
	case KindRollCall:
		return new(RollCall)
	case KindRegister:
		return new(Register)
	case KindObserved:
		return new(Observed)
	case KindReachability:
		return new(Reachability)
	case KindCall:
		return new(Call)
	case KindReply:
		return new(Reply)
	case KindKeepAlive:
		return new(KeepAlive)
	}
	return nil
}

// Known reports whether this version understands frames of kind k.
func (k Kind) Known() bool { return k.message() != nil }
