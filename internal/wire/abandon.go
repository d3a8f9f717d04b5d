package wire

// Abandon tells a tracker that the sender has stopped waiting for some of its queries. A tracker that reads
// those and this together may give them empty answers.
type Abandon struct {
	// Except is how many of the sender's latest queries are still awaited.
	Except int
	// LeavesLine means that the sender has got the manifest for which it is in line. The tracker then gives an empty answer.
	LeavesLine bool
}

// Kind implements Message.
func (*Abandon) Kind() Kind { return KindAbandon }

func (m *Abandon) fields(c *codec) {
	number(c, &m.Except)
	if c.ended() {
		return
	}
	c.bool(&m.LeavesLine)
}
