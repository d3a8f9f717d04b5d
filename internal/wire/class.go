package wire

// Class says why a slice is wanted. A lower class is served first.
type Class uint8

// These are the reasons for wanting a slice, most urgent first.
const (
	// ClassDemand is for a slice that a chat is waiting for.
	ClassDemand Class = iota
	// ClassRepair is for a slice that has fewer copies than promised.
	ClassRepair
	// ClassPrefetch is for a slice that a chat is likely to need soon.
	ClassPrefetch
	// ClassExtra is for a copy beyond the promised number, which nothing is waiting for.
	ClassExtra
)

func (c Class) String() string { return [...]string{"demand", "repair", "prefetch", "extra"}[c] }

func (c *codec) class(v *Class) { bounded(c, v, ClassExtra) }
