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
	return x.cfg.Private && x.cfg.Host.MayShareLAN(p) && len(x.cfg.Host.Nearby().AddrsOf(p.ID)) == 0 && !(facts{x}).IsSeed(p.ID)
}

// shunOnlookers removes the onlookers from a slice's sources, unless the slice needs them. It runs under the lock.
func (x *Exchange) shunOnlookers(ref manifest.Ref, sources []wire.Source) []wire.Source {
	if !x.cfg.Private {
		return sources
	}
	others := slices.DeleteFunc(slices.Clone(sources), func(s wire.Source) bool { return x.isOnlooker(s.Peer) })
	if len(others) == len(sources) {
		return sources
	}
	var holders []holder
	for _, s := range others {
		if s.Whole {
			holders = append(holders, holder{peer: s.ID, connected: x.links[s.ID] != nil})
		}
	}
	if (webServers{x}).Origin(ref.Model) == schedule.WebOrigin {
		holders = append(holders, holder{webServerOf: ref.Model})
	}
	starved := slices.ContainsFunc(x.waiting[ref], func(f *fetch) bool { return f.patience.sinceBytes >= hurryTicks })
	if x.failedHolders.needOnlooker(holders, starved, time.Now()) {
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
