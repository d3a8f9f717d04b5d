package trackerclient

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrPaused reports that a query was not sent, because the servers that could answer it have asked for a pause. It says
// nothing of who has a slice.
var ErrPaused = errors.New("the tracker's link is busy, so it has asked for a pause between queries")

// A Topic is one kind of query about one model. Each has its own pause, so that frequent queries cannot shut the others out.
type Topic struct {
	kind  wire.Kind
	model manifest.ModelID
}

// TopicOf returns the topic of a query. It is zero for those that no pause applies to. Among them are the lookups for a repair,
// and those by which a donor decides whether it may delete a slice.
func TopicOf(query wire.Message) Topic {
	switch q := query.(type) {
	case *wire.Lookup:
		surveysHolders := q.Class == wire.ClassExtra && q.Unlisted
		if exempt := surveysHolders || q.Class == wire.ClassRepair; !exempt && len(q.Refs) > 0 {
			return Topic{q.Kind(), q.Refs[0].Model}
		}
	case *wire.FindNeighbours:
		return Topic{q.Kind(), q.Model}
	case *wire.GetDemand:
		return Topic{q.Kind(), q.Model}
	}
	return Topic{}
}

// Pauses remembers until when each tracker or stand-in wants no query on each topic. The zero value has no pause. It is safe for
// concurrent use.
type Pauses struct {
	mu    sync.Mutex
	until map[pauseKey]time.Time
}

type pauseKey struct {
	server wire.PeerID
	topic  Topic
}

// Note takes the pause, if any, from a server's answer to a query.
func (p *Pauses) Note(server wire.PeerID, topic Topic, answer wire.Message) {
	var pauseMs int
	switch a := answer.(type) {
	case *wire.Sources:
		pauseMs = a.PauseMs
	case *wire.Demands:
		pauseMs = a.PauseMs
	}
	if pauseMs == 0 || topic == (Topic{}) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until == nil {
		p.until = map[pauseKey]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(p.until, func(_ pauseKey, until time.Time) bool { return !now.Before(until) })
	p.until[pauseKey{server, topic}] = now.Add(time.Duration(pauseMs) * time.Millisecond)
}

// Holds reports whether a query on a topic must not be sent to a server just now.
func (p *Pauses) Holds(server wire.PeerID, topic Topic) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.until[pauseKey{server, topic}])
}

// sessions returns the sessions of the trackers that want no query on a topic just now. The Client's lock must be held.
func (p *Pauses) sessions(links []*link, topic Topic) (paused []*session) {
	for _, l := range links {
		if l.session != nil && p.Holds(l.tracker, topic) {
			paused = append(paused, l.session)
		}
	}
	return paused
}

// AllowLookup ends the pauses in the lookups of a model's slices, for a fetch that might otherwise give up with no holder.
func (p *Pauses) AllowLookup(model manifest.ModelID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.until, func(key pauseKey, _ time.Time) bool { return key.topic == Topic{wire.KindLookup, model} })
}
