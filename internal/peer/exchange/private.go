package exchange

import (
	"maps"
	"slices"
	"time"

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
	return x.cfg.Private && x.cfg.Host.MayBeUnnamedOnLAN(p) && !(facts{x}).IsSeed(p.ID)
}

// shunOnlookers removes the onlookers from a slice's sources, unless the slice needs them. It runs under the lock.
func (x *Exchange) shunOnlookers(ref manifest.Ref, sources []wire.Source) []wire.Source {
	if !x.cfg.Private {
		return sources
	}
	return x.failedHolders.shun(sources, sliceNeed{
		model:       ref.Model,
		onTheWeb:    (webServers{x}).Origin(ref.Model) == schedule.WebOrigin,
		starved:     slices.ContainsFunc(x.waiting[ref], func(f *fetch) bool { return f.patience.sinceBytes >= hurryTicks }),
		isOnlooker:  x.isOnlooker,
		isConnected: func(id wire.PeerID) bool { return x.links[id] != nil },
	}, time.Now())
}

// forgetOnlookers keeps an outage during an earlier turn from showing the next one to an onlooker. It hangs up on them, since the scheduler
// remembers which slices a neighbour has. It runs under the lock.
func (x *Exchange) forgetOnlookers() {
	clear(x.failedHolders)
	for id, l := range x.links {
		if l.onlooker {
			l.close()
			x.sched.Disconnected(id)
			delete(x.links, id)
		}
	}
}

// A sliceNeed is the facts that decide whether a slice needs an onlooker.
type sliceNeed struct {
	model             manifest.ModelID
	onTheWeb, starved bool
	isOnlooker        func(wire.Peer) bool
	isConnected       func(wire.PeerID) bool
}

// shun returns a slice's sources without the onlookers, unless its other holders are not worth waiting for.
func (failed failedHolders) shun(sources []wire.Source, need sliceNeed, now time.Time) []wire.Source {
	others := slices.DeleteFunc(slices.Clone(sources), func(s wire.Source) bool { return need.isOnlooker(s.Peer) })
	if len(others) == len(sources) {
		return sources
	}
	var holders []holder
	for _, s := range others {
		if s.Whole {
			holders = append(holders, holder{peer: s.ID, connected: need.isConnected(s.ID)})
		}
	}
	if need.onTheWeb {
		holders = append(holders, holder{webServerOf: need.model})
	}
	if failed.needOnlooker(holders, need.starved, now) {
		return sources
	}
	return others
}

// A holder is a peer that has a whole slice, or else a model's web server.
type holder struct {
	peer        wire.PeerID
	connected   bool
	webServerOf manifest.ModelID
}

// failedHolderPause is for how long a holder that has let one fetch starve is not waited for by others.
const failedHolderPause = 2 * time.Minute

// failedHolders says when each holder last did that. One that has connected or left since counts as another.
type failedHolders map[holder]time.Time

// needOnlooker reports whether a slice's other holders are not worth waiting for.
func (failed failedHolders) needOnlooker(holders []holder, starved bool, now time.Time) bool {
	maps.DeleteFunc(failed, func(_ holder, at time.Time) bool { return now.Sub(at) > failedHolderPause })
	for _, h := range holders {
		if starved {
			failed[h] = now
		} else if failed[h].IsZero() {
			return false
		}
	}
	return true
}
