package exchange

import "github.com/kestrel-commons/kestrel/internal/wire"

// Which slices a chatter holds can confirm a guess at its prompt. So a private node takes no calls, and on the
// connections that it makes, these two filters keep it from telling or showing what it has.

// conceal returns what a private node sends in place of m, or nil for nothing.
func conceal(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Have, *wire.Wish:
		return nil
	case *wire.Greeting:
		m.Private = true
	}
	return m
}

// disregard removes from a neighbour's message whatever a private node must not answer.
func disregard(m wire.Message) {
	switch m := m.(type) {
	case *wire.Request:
		m.Asks = nil
	case *wire.Follow:
		m.Stop = true
	}
}
