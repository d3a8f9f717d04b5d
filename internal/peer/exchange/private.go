package exchange

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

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

// An onlooker is a volunteer on a private node's LAN, whom its user has not named. It can see who that user is. So the scheduler hears
// of it only as the holder of single slices that cannot be had elsewhere, and never from the onlooker itself.

func (x *Exchange) isOnlooker(p wire.Peer) bool {
	return x.cfg.Private && x.cfg.Host.MayShareLAN(p) && len(x.cfg.Host.Nearby().AddrsOf(p.ID)) == 0 && !(facts{x}).IsSeed(p.ID)
}

// shunOnlookers removes the onlookers from a slice's sources, unless the slice needs them. It runs under the lock.
func (x *Exchange) shunOnlookers(ref manifest.Ref, sources []wire.Source) []wire.Source {
	starved := slices.ContainsFunc(x.waiting[ref], func(f *fetch) bool { return f.patience.sinceBytes >= hurryTicks })
	if !x.cfg.Private || starved {
		return sources
	}
	return withoutOnlookers(sources, x.isOnlooker, (webServers{x}).Origin(ref.Model) == schedule.WebOrigin)
}

// withoutOnlookers returns the other sources if one of those has the whole slice, or a web server has. Otherwise it returns all.
func withoutOnlookers(sources []wire.Source, isOnlooker func(wire.Peer) bool, onTheWeb bool) []wire.Source {
	others := slices.DeleteFunc(slices.Clone(sources), func(s wire.Source) bool { return isOnlooker(s.Peer) })
	if onTheWeb || slices.ContainsFunc(others, func(s wire.Source) bool { return s.Whole }) {
		return others
	}
	return sources
}
