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

	Helpers                                                                                  int
	WishS                                                                                    float64
	StakeS                                                                                   float64
	Reinvest                                                                                 float64
	HelpLoad                                                                                 float64
	HelpAheadS                                                                               float64
	HelpWishes                                                                               int
	RelayGain, RelayS, TransitS, TransitChunks, Forgive, SpreadBonusS, HeavyShare            float64
	Growth, GuessAheadS, PaceWindows, ErrorS, StartGain, ProvenS, IdleCost                   float64
	SeedOrder                                                                                int
	SuperSeed                                                                                bool
	MostGuesses                                                                              int
	FullHold, HeldShare, HeavyGapS, IdleFactor, Picky, StarvedS                              float64
	HeavyWaitS, ScarceS, HeavySpanS, HandOnBelow, NewsAgeing, Promise, WantSupply, ScarceDue float64
	HoldersIdle, HeavyAll, ByMissing                                                         bool
	GuessShare, SpreaderS                                                                    float64
	WishAll, HandOn, OracleDown, OracleUp, NoCopy                                            bool
}

// DefaultTuning returns the numbers that the product runs with.
func DefaultTuning() Tuning {
	return Tuning{
		BeatS: 0.25, QuickBeatS: 0.06,
		OrdinaryChunksPerS: 24, AheadS: 0.18, DownAheadS: 0.25, StaleAskS: 1.5, FullShare: 0.8, PaceSpanS: 2, SlackS: 0.1,
		HedgeS: 0.15, LazyHedgeS: 3, TradeShare: 0, Lookahead: 128, SureChance: 0.85, LeastChance: 0.5, Doubt: 0.1, Optimism: 0, ShortTurnBoost: 1.5,
		BatchS: 0.035, WindowS: 0.18, WindowTrips: 1.5, PaceShare: 1, LateFactor: 1.5, FairShare: 0.03, RepairShare: 0.25, ExtraShare: 0.02,
		ReferS: 1, DemandBonusS: 0, ScarceCopies: 2, PeerScarce: 0, Pioneer: 0,
		SeedFactor: 8, DialsPerS: 1.5, LookupsPerS: 4, BurstS: 30, StalledS: 3, MeshSize: 24, NewsPerS: 15, Scouts: 0,
		Helpers: 6, WishS: 1, StakeS: 2, Reinvest: 0.5, HelpLoad: 0.7, HelpAheadS: 1, HelpWishes: 3,
		RelayGain: 3, RelayS: 1, TransitS: 1, TransitChunks: 512, Forgive: 0.02, SpreadBonusS: 0, HeavyShare: 1.0 / 6, HandOn: false,
		Picky: 0, IdleFactor: 1000, FullHold: 1000, HeldShare: 1, HeavyGapS: 30, SuperSeed: true, MostGuesses: 128, StarvedS: 15, SeedOrder: 3, ScarceS: 25, HeavySpanS: 20, HandOnBelow: 10, NewsAgeing: 8, Promise: 0.8, WantSupply: 1.5, ScarceDue: 2, GuessShare: 0.8, SpreaderS: 8, Growth: 1.5, GuessAheadS: 0.3, PaceWindows: 2, ErrorS: 0.2, StartGain: 2, ProvenS: 3, IdleCost: 1,
	}
}
