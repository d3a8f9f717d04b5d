package scenario

// Role is what a node is for.
type Role string

// These are the roles that a scenario can give a group.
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

// These are the kinds of NAT that a node can be behind.
const (
	// Open means that there is no NAT, so anybody can dial the node.
	Open NAT = "open"
	// Cone is a NAT through which hole punching from another cone NAT usually works.
	Cone NAT = "cone"
	// Symmetric is a NAT that allows no direct path to another node behind NAT.
	Symmetric NAT = "symmetric"
)

// Misbehaviour is a way in which a node misbehaves, such as sending wrong bytes or never uploading.
type Misbehaviour string

// These are the ways in which a scenario can make nodes misbehave.
const (
	Honest Misbehaviour = "honest"
	// Corrupt makes a node put one wrong byte in a tenth of the chunks that it sends.
	Corrupt Misbehaviour = "corrupt"
	// Boast makes a node claim to have every slice, and deliver none.
	Boast Misbehaviour = "boast"
	// Stall makes a node accept requests, and then send only a byte a second.
	Stall Misbehaviour = "stall"
	// Leech makes a node download and never upload.
	Leech Misbehaviour = "leech"
)

// Shape is how arrivals are spread over their window.
type Shape string

// These are the ways in which arrivals can be spread over time.
const (
	// Even spreads the arrivals uniformly at random.
	Even Shape = "even"
	// Front makes the rate of arrivals fall in a straight line to zero.
	Front Shape = "front"
	// AtOnce puts all the arrivals at the start of the window.
	AtOnce Shape = "at-once"
)

// Action is what an event, or churn, does to its victims.
type Action string

// These are the faults that an event can apply.
const (
	// Kill ends a node with SIGKILL. Its connections go silent, without a reset.
	Kill Action = "kill"
	// Leave shuts a node down as SIGTERM does, and kills it if it still runs 10 s later.
	Leave Action = "leave"
	// Wipe kills a node, and erases all its data but its key and settings.
	Wipe Action = "wipe"
	// Rewind kills a node, and puts its disk back as it was at the start.
	Rewind Action = "rewind"
	// Pause stops a node with SIGSTOP.
	Pause Action = "pause"
	// Cut partitions the network, so that the victims reach only each other.
	Cut Action = "cut"
	// Slow multiplies the rates of a node's link by the event's factor.
	Slow Action = "slow"
	// Rot flips one byte in a share of a node's stored slices.
	Rot Action = "rot"
)

// Pick is how an event chooses its victims. The empty Pick is Random.
type Pick string

// These are the ways in which an event can choose its victims.
const (
	Random Pick = "random"
	// Busiest picks the nodes that have sent the most bytes of weights.
	Busiest Pick = "busiest"
)
