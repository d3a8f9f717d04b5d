package donor

// These let tests give a donor orders that no honest tracker would, or only by a rare chance.
var (
	Evict = (*Donor).evict
	Obey  = (*Donor).carryOut
	Sweep = (*Donor).sweep
	Shed  = (*Donor).shed

	ExamineWitness = (*Donor).examineWitness
)
