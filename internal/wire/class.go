package wire

// Class says why a slice is wanted. A lower class is served first.
type Class uint8

// The classes.
const (
	ClassDemand   Class = iota // a chat is waiting for it
	ClassRepair                // it has fewer copies than promised
	ClassPrefetch              // a chat is likely to want it
	ClassExtra                 // more copies would be welcome
)

func (c Class) String() string { return [...]string{"demand", "repair", "prefetch", "extra"}[c] }

func (c *codec) class(v *Class) { bounded(c, v, ClassExtra) }
