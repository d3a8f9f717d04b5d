package exchange

import "github.com/kestrel-commons/kestrel/internal/wire"

// Somebody who knows which slices a chatter holds can confirm a guess at its prompt. So a private node accepts no connections,
// and on those that it opens itself, these two filters keep it from announcing or serving what it has.

// conceal returns the message that a private node sends in place of m, or nil if it must send nothing.
func conceal(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Have, *wire.Wish:
		return nil
	case *wire.Greeting:
		m.Private = true
	}
	return m
}

// ignoreQuestions removes the requests for chunks from a neighbour's message, and cancels its subscription to this node's list of
// slices. Answering either would reveal what a private node holds.
func ignoreQuestions(m wire.Message) {
	switch m := m.(type) {
	case *wire.Request:
		m.Asks = nil
	case *wire.Follow:
		m.Stop = true
	}
}
