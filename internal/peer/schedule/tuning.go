package schedule

// Tuning holds every number that the policy can be tuned by. `kestrel-lab sweep --set` changes them by name.
type Tuning struct {
	BeatS, QuickBeatS float64

	OrdinaryChunksPerS float64
	AheadS             float64
	DownAheadS         float64
	StaleAskS          float64
	FullShare          float64
	PaceSpanS          float64
	SlackS             float64
	HedgeS, LazyHedgeS float64
	TradeShare         float64
	Lookahead          int
	SureChance         float64
	LeastChance        float64
	Doubt              float64
	Optimism           float64
	ShortTurnBoost     float64
	SpareBonusS        float64

	BatchS       float64
	WindowS      float64
	WindowTrips  float64
	PaceShare    float64
	LateFactor   float64
	FairShare    float64
	RepairShare  float64
	ExtraShare   float64
	ReferS       float64
	DemandBonusS float64
	ScarceCopies int
	PeerScarce   int
	Pioneer      int

	SeedFactor  float64
	DialsPerS   float64
	LookupsPerS float64
	BurstS      float64
	StalledS    float64
	MeshSize    int
	NewsPerS    float64
	Scouts      int

	Helpers                                                                       int
	WishS                                                                         float64
	StakeS                                                                        float64
	Reinvest                                                                      float64
	HelpLoad                                                                      float64
	HelpAheadS                                                                    float64
	HelpWishes                                                                    int
	RelayGain, RelayS, TransitS, TransitChunks, Forgive, SpreadBonusS, HeavyShare float64
	Growth, GuessAheadS, PaceWindows, ErrorS, StartGain, ProvenS, IdleCost        float64
	WishAll, HandOn, OracleDown, OracleUp, NoCopy                                 bool
}

// DefaultTuning returns the numbers that the product runs with.
func DefaultTuning() Tuning {
	return Tuning{
		BeatS: 0.25, QuickBeatS: 0.06,
		OrdinaryChunksPerS: 24, AheadS: 0.25, DownAheadS: 0.4, StaleAskS: 1, FullShare: 0.8, PaceSpanS: 1, SlackS: 0.1,
		HedgeS: 0.15, LazyHedgeS: 2, TradeShare: 0.3, Lookahead: 128, SureChance: 0.85, LeastChance: 0.5, Doubt: 0.1, Optimism: 2, ShortTurnBoost: 4,
		BatchS: 0.08, WindowS: 0.1, WindowTrips: 1.5, PaceShare: 0.9, LateFactor: 1.5, FairShare: 0.03, RepairShare: 0.25, ExtraShare: 0.02,
		ReferS: 1, DemandBonusS: 1, ScarceCopies: 2, PeerScarce: 0, Pioneer: 1,
		SeedFactor: 5, DialsPerS: 1.5, LookupsPerS: 4, BurstS: 30, StalledS: 3, MeshSize: 24, NewsPerS: 15, Scouts: 4,
		Helpers: 8, WishS: 1, StakeS: 2, Reinvest: 0.5, HelpLoad: 0.7, HelpAheadS: 1, HelpWishes: 2,
		RelayGain: 2, RelayS: 1, TransitS: 2, TransitChunks: 512, Forgive: 0.02, SpreadBonusS: 30, HeavyShare: 1.0 / 6, HandOn: false,
		Growth: 1.5, GuessAheadS: 0.05, PaceWindows: 2, ErrorS: 0.2, StartGain: 2, ProvenS: 3, IdleCost: 0.25,
	}
}
