package index

type Knobs struct {
	FirstFast, FastExtras         float64
	Quiet                         int
	SeedFew                       int
	NoSpare, Even, Greedy, NoLoad bool
	Budget                        float64
	Spare float64
	DialAt int
	Shed                          float64
	Paced, Front                  bool
	Open                          int
}

var X Knobs
