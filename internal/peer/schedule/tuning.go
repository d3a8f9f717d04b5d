package schedule

// Tuning holds the numbers that the policy can be tuned by. `kestrel-lab sweep --set schedule.NAME=VALUE` tries another,
// and journal/scheduler-design.md says what each is worth. Protocol limits, timeouts and the spans of meters are
// constants beside the code that they bound.
//
// None is in bytes or depends on a link's speed. Times are seconds.
type Tuning struct {
	// TickS is how often all wants and sources are looked at together, and QuickTickS how
	// often at most, when a chat's last chunks are near. Each beat costs a wake-up.
	TickS, QuickTickS float64
	// TypicalChunksPerS is expected of a peer that has not measured its uplink: about 50 Mbit/s.
	TypicalChunksPerS float64
	// StalledS without a chunk, and without a source worth the name, makes a want try every last resort.
	StalledS float64

	// Downloading.

	// SourceAheadS of work beyond its round trip is kept waiting at each source, so that it can choose whom to serve.
	SourceAheadS float64
	// DownlinkAheadS of the downlink is asked for beyond two round trips. More would queue in the link, and hold up its senders.
	DownlinkAheadS float64
	// StaleAskS is the age at which an ask is taken to be waiting its turn, and no longer to be a claim on the downlink.
	StaleAskS float64
	// FullShare of its capacity in use makes a downlink full.
	FullShare float64
	// RateSpanS is how far back a source's pace is measured.
	RateSpanS float64
	// A chunk is moved to another source if that gains HedgeS, or LazyHedgeS while the downlink is full.
	HedgeS, LazyHedgeS float64
	// EndgameS is how little work must be left for the downlink before a chat's last chunks are asked of two sources.
	EndgameS float64
	// CarriedShare of the lateness that a turn ended with counts for the next.
	CarriedShare float64
	// A downlink that has never been full is taken to be UnmeasuredGain times as fast as it has been, in reckoning how late its chat is.
	UnmeasuredGain float64
	// LeaderS is how much later a chat claims to be while no other is known to have reached its layer.
	LeaderS float64
	// SeedFactor times the seed's uplink is how much a slice's other holders must have for the seed to be spared.
	SeedFactor float64

	// Prefetching.

	// A slice with SureChance of being used is fetched at the chat's own priority. One with LikelyChance gets only idle links.
	SureChance, LikelyChance float64
	// MaxGuesses bounds the likely slices that are unfinished at once. Every beat looks at each.
	MaxGuesses int
	// A source has uplink to spare if its load is at most SpareLoad, and asks wait there for others at most SpareHeldS.
	SpareLoad, SpareHeldS float64

	// Uploading.

	// BatchS of a link is sent in one message. Less costs processor time, and more holds up what is behind it.
	BatchS float64
	// ClockShare of a fast uplink's rate is sent by the clock while slow receivers hold batches up. More would let a queue stand in the link.
	ClockShare float64
	// ProbeShare of what the governor allows beyond the uplink's known capacity is taken to be there.
	ProbeShare float64
	// PrefetchSlackS is how much less urgent a chat's likely slices are than those that it waits for.
	PrefetchSlackS float64
	// RepairShare of the uplink is guaranteed to repair. MinShare is to extra copies, and again to the waiting networks together.
	RepairShare, MinShare float64
	// Up to HeavyNetworks that have HeavyTotal of the uplink together give way to a waiting chat, if they claim to be HeavyGapS later than it.
	HeavyNetworks         int
	HeavyTotal, HeavyGapS float64
	// A chunk counts as ScarceS more urgent for each doubling of its supply that is owed to this uplink, and SpreaderS
	// more for each that the asker's would add. One that has never left the seed counts as FirstCopyS more again.
	ScarceS, SpreaderS, FirstCopyS float64
	// ReferS is how long an ask may wait at a seed before it is referred to those who were served.
	ReferS float64

	// Finding sources.

	// DialsPerS is the rate of dials and of lookups that only add speed, and BurstS how much of it may be saved up.
	DialsPerS, BurstS float64
	// MeshSize is how many neighbours a chat starts with.
	MeshSize int
	// Scouts is how many likely slices that no neighbour has are looked up at a time. Without any, a node that has no neighbours could not prefetch.
	Scouts int
	// HavesPerS bounds the messages that carry nothing but news of chunks.
	HavesPerS float64

	// Helping.

	// A chat tells its Helpers most idle neighbours what it wishes for, every WishS.
	Helpers int
	WishS   float64
	// RelayS is how long a slice must hold a chat up for a neighbour to be asked to relay it.
	RelayS float64
	// SpreadWishes is how many neighbours must wish for a slice for it to be fetched and passed on.
	SpreadWishes int
	// RelayCreditS of its uplink is how far a helper's fetching may run ahead of its sending.
	RelayCreditS float64
	// BusyLoad is the load above which an uplink is not idle.
	BusyLoad float64
}

// DefaultTuning returns the numbers that the product runs with.
func DefaultTuning() Tuning {
	return Tuning{
		TickS: 0.25, QuickTickS: 0.06, TypicalChunksPerS: 24, StalledS: 3,

		SourceAheadS: 0.18, DownlinkAheadS: 0.19, StaleAskS: 1.5, FullShare: 0.75, RateSpanS: 2.5,
		HedgeS: 0.2, LazyHedgeS: 1.5, EndgameS: 0.15, CarriedShare: 0.4, UnmeasuredGain: 2.5, LeaderS: 25, SeedFactor: 8,

		SureChance: 0.78, LikelyChance: 0.5, MaxGuesses: 128, SpareLoad: 0.3, SpareHeldS: 0.1,

		BatchS: 0.05, ClockShare: 0.985, ProbeShare: 0.1, PrefetchSlackS: 5,
		RepairShare: 0.25, MinShare: 0.03, HeavyNetworks: 5, HeavyTotal: 2.0 / 3, HeavyGapS: 30,
		ScarceS: 2, SpreaderS: 7, FirstCopyS: 10, ReferS: 1,

		DialsPerS: 0.6, BurstS: 50, MeshSize: 20, Scouts: 4, HavesPerS: 12,

		Helpers: 6, WishS: 1.2, RelayS: 1, SpreadWishes: 3, RelayCreditS: 1.5, BusyLoad: 0.7,
	}
}
