package donor

// The functions in this file let tests give a donor orders that an honest tracker would rarely or never give.
var (
	Evict = (*Donor).evict
	Obey  = (*Donor).carryOut
	Sweep = (*Donor).sweep
	Shed  = (*Donor).shed

	ExamineWitness = (*Donor).examineWitness
)
