package donor

// These let a test check a donor's disk one step at a time.
var (
	CheckInBatches = (*Donor).checkInBatches
	Scarcities     = (*Donor).scarcities
)

type Ranking = scarcities
