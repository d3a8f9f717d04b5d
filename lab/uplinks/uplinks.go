// Package uplinks accounts for all the honest uplinks of a run: what they carried, and why they idled.
// The simulation and the lab both fill in a Ledger, so that efficiency has one definition.
package uplinks

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// peakShare is how much of all uplinks the waiting chats' downlinks must come to, for a moment to be part of the peak.
	peakShare = 0.9
	// fastMbit is the uplink above which a volunteer counts as fast.
	fastMbit = 100
)

// Fate is what became of some of an uplink's capacity.
type Fate int

// These are the fates of an uplink's capacity. Of the reasons for idling, the first that fits counts.
const (
	// Needed is the first arrival of bytes that the receiver's current turn needs.
	Needed Fate = iota
	// Early is the first arrival of bytes that a later turn of the receiver needs.
	Early
	// Repeated is bytes that the receiver needs, but has already or does not keep.
	Repeated
	// Unneeded is bytes that went to a chatter which never needs them: wrong guesses, and slices to pass on.
	Unneeded
	// ToDonors is bytes that went to donors.
	ToDonors
	// Asked is idling while asks were waiting, or chunks were in the transport.
	Asked
	// Unasked is idling while a neighbour's engine waited for a slice that the node has.
	Unasked
	// Unforeseen is idling while a waiting neighbour lacked a slice that the node has, and would need it later in its turn.
	Unforeseen
	// Unconnected is idling while only waiting chats that are not neighbours lacked such a slice.
	Unconnected
	// Useless is idling while the node had no whole slice that a waiting chat lacked for its turn.
	Useless
	// Sending is idling in a second in which the node sent some weights. Only the lab, which cannot look into nodes, has it.
	Sending
	// Silent is idling in a second in which the node sent none. Only the lab has it.
	Silent
	// Idle is idling for which no reason was sought.
	Idle
	// Fates is the number of fates.
	Fates
)

func (f Fate) String() string {
	return [...]string{
		"needed", "early", "repeated", "unneeded", "to-donors",
		"idle:asked", "idle:unasked", "idle:unforeseen", "idle:unconnected", "idle:useless", "idle:sending", "idle:silent", "idle",
	}[f]
}

// Class is a kind of uplink.
type Class int

// These are the kinds of uplink. A fast one has over 100 Mbit/s.
const (
	Seed Class = iota
	DialableFast
	DialableSlow
	NATFast
	NATSlow
	// Classes is the number of classes.
	Classes
)

func (c Class) String() string {
	return [...]string{"seeds", "dialable, fast", "dialable, slow", "behind NAT, fast", "behind NAT, slow"}[c]
}

// ClassOf returns the kind of a node's uplink.
func ClassOf(n *plan.Node) Class {
	switch fast := n.Link.UpMbit > fastMbit; {
	case n.Role == scenario.Seed:
		return Seed
	case n.NAT == scenario.Open && fast:
		return DialableFast
	case n.NAT == scenario.Open:
		return DialableSlow
	case fast:
		return NATFast
	default:
		return NATSlow
	}
}

// Account says what became of some uplinks' capacity, in bytes at real size. The fates leave out control messages.
type Account struct {
	CapacityBytes float64        `json:"capacity_bytes"`
	Bytes         [Fates]float64 `json:"bytes"`
}

// Add adds another account to a.
func (a *Account) Add(other *Account) {
	a.CapacityBytes += other.CapacityBytes
	for fate, bytes := range other.Bytes {
		a.Bytes[fate] += bytes
	}
}

// Share returns how much of the capacity met a fate, or zero if there was none.
func (a *Account) Share(fate Fate) float64 {
	if a.CapacityBytes == 0 {
		return 0
	}
	return a.Bytes[fate] / a.CapacityBytes
}

// Book holds the accounts of a part of a run.
type Book struct {
	Seconds  float64          `json:"seconds"`
	Accounts [Classes]Account `json:"accounts"`
}

// Add adds another book to b.
func (b *Book) Add(other *Book) {
	b.Seconds += other.Seconds
	for class := range b.Accounts {
		b.Accounts[class].Add(&other.Accounts[class])
	}
}

// Total returns the account of all uplinks together.
func (b *Book) Total() *Account {
	var total Account
	for class := range b.Accounts {
		total.Add(&b.Accounts[class])
	}
	return &total
}

// Ledger holds the books of a run.
type Ledger struct {
	// Peak covers the time in which the waiting chats' downlinks came to at least 90% of all honest uplinks.
	Peak Book `json:"peak"`
	// Waiting covers the time in which any chat waited, the peak included.
	Waiting Book `json:"waiting"`
}

// Enter adds a short span of a run, in which the waiting chats' downlinks could have carried demandBytes.
func (l *Ledger) Enter(span time.Duration, accounts [Classes]Account, demandBytes float64) {
	page := &Book{Seconds: span.Seconds(), Accounts: accounts}
	if demandBytes == 0 {
		return
	}
	l.Waiting.Add(page)
	if demandBytes >= peakShare*page.Total().CapacityBytes {
		l.Peak.Add(page)
	}
}

// Add adds another run's ledger to l.
func (l *Ledger) Add(other *Ledger) {
	l.Peak.Add(&other.Peak)
	l.Waiting.Add(&other.Waiting)
}

// Efficiency returns the share of the uplinks that carried what the receivers' current turns needed, at the peak. It is zero if there was no peak.
func (l *Ledger) Efficiency() float64 { return l.Peak.Total().Share(Needed) }
