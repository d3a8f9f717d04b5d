package scenario

// Role is what a node is for.
type Role string

// The roles.
const (
	Seed    Role = "seed"
	Tracker Role = "tracker"
	Donor   Role = "donor"
	Chatter Role = "chatter"
	// Web is a web server that has the models, in place of a seed. Parse makes it a Seed, and sets Scenario.Web.
	Web Role = "web"
)

// NAT is what stands between a node and those who would dial it.
type NAT string

// The kinds of NAT.
const (
	Open      NAT = "open"      // none: the node can be dialled
	Cone      NAT = "cone"      // can usually be punched, by another cone
	Symmetric NAT = "symmetric" // has no direct path to another NATed node
)

// Vice is a way to misbehave.
type Vice string

// The vices.
const (
	Honest  Vice = "honest"
	Corrupt Vice = "corrupt" // one wrong byte in a tenth of the chunks sent
	Boast   Vice = "boast"   // reports every slice, and holds none
	Stall   Vice = "stall"   // accepts requests and trickles a byte a second
	Leech   Vice = "leech"   // never uploads
)

// Shape is how arrivals are spread over their window.
type Shape string

// The shapes.
const (
	Even   Shape = "even"    // uniformly at random
	Front  Shape = "front"   // the rate falls in a straight line to zero
	AtOnce Shape = "at-once" // all at the window's start
)

// Action is what an event, or churn, does to its victims.
type Action string

// The actions.
const (
	Kill   Action = "kill"   // SIGKILL; connections go silent
	Leave  Action = "leave"  // shut down as on SIGTERM, and Kill 10 s later
	Wipe   Action = "wipe"   // Kill, and erase all but key and settings
	Rewind Action = "rewind" // Kill, and put the disk back as it first was
	Pause  Action = "pause"  // SIGSTOP
	Cut    Action = "cut"    // the victims reach only each other
	Slow   Action = "slow"   // link rates times the factor
	Rot    Action = "rot"    // flip a byte in a share of the stored slices
)

// Pick is how an event chooses its victims. The empty Pick is Random.
type Pick string

// The picks.
const (
	Random  Pick = "random"
	Busiest Pick = "busiest" // those that have sent most weight bytes
)
