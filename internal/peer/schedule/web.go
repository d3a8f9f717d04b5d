package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A web server is the third kind of source, beside volunteers and seeds. It holds one model, and is known by that model's id.
// It is not a peer: it has no address to look up, sends no messages, asks for nothing, and says nothing of its uplink.
// It is taken to be able to fill any downlink, but it is used only for what volunteers cannot deliver in time.

// WebServers is the work that a Scheduler orders from models' web servers. No method may block, or call the Scheduler.
type WebServers interface {
	// Origin returns where a model was published.
	Origin(manifest.ModelID) Origin
	// Dial contacts a model's server. It ends in a call of WebConnected or WebDialFailed.
	Dial(manifest.ModelID)
	// Request passes asks and cancels to a model's server. Each chunk that is not cancelled ends in a call of WebArrived or WebFailed.
	Request(manifest.ModelID, *wire.Request)
	// Ping checks that a model's server is still there, and calls WebPingAnswered if it is.
	Ping(manifest.ModelID)
	// HangUp stops using a model's server. No more events may be reported for that connection.
	HangUp(manifest.ModelID)
}

// webServer is the state of this node's connection to one model's web server.
type webServer struct {
	// source is the server as a source of chunks, or nil if it is not connected.
	source *neighbour
	// dialling is true from a Dial until its outcome is reported.
	dialling bool
	// avoidedUntil is the time before which the server is dialled only as a last resort.
	avoidedUntil instant
}

// WebConnected reports that a model's web server has answered a Dial. It returns false if the connection is to be closed.
func (s *Scheduler) WebConnected(id manifest.ModelID) bool {
	n := s.mesh.addWeb(s.model(id))
	if n == nil {
		return false
	}
	s.mesh.ping(n)
	s.download.nextPlan = s.now
	return true
}

// WebDialFailed reports that a model's web server did not answer a Dial.
func (s *Scheduler) WebDialFailed(id manifest.ModelID) {
	web := &s.model(id).web
	web.dialling = false
	web.avoidedUntil = max(web.avoidedUntil, s.now.plus(redialS))
}

// WebDisconnected reports that the caller has stopped using a model's web server.
func (s *Scheduler) WebDisconnected(id manifest.ModelID) {
	if n := s.model(id).web.source; n != nil {
		s.mesh.remove(n)
	}
}

// WebPingAnswered reports that a model's web server has answered a Ping.
func (s *Scheduler) WebPingAnswered(id manifest.ModelID) {
	if n := s.model(id).web.source; n != nil {
		n.heardAt = s.now
		s.mesh.pingAnswered(n)
	}
}

// WebArrived reports chunks from their model's web server. Its arguments mean what those of Arrived do.
func (s *Scheduler) WebArrived(ref manifest.Ref, chunks manifest.ChunkSet, heldMs int, kept bool) {
	s.arrived(s.model(ref.Model).web.source, ref, chunks, heldMs, kept)
}

// WebFailed reports that a request to a web server has failed, so that some chunks will not come.
// The scheduler treats that as it treats a busy seed, and asks again shortly.
func (s *Scheduler) WebFailed(ref manifest.Ref, chunks manifest.ChunkSet) {
	if n := s.model(ref.Model).web.source; n != nil {
		n.heardAt = s.now
		s.refused(n, &wire.Refuse{Ref: ref, Chunks: chunks, Busy: true})
	}
}

// dialWeb starts to connect to a model's web server, unless that is connected or being dialled already.
func (m *mesh) dialWeb(served *model) {
	if web := &served.web; web.source == nil && !web.dialling {
		web.dialling = true
		m.Web.Dial(served.id)
	}
}

// addWeb makes a model's web server a neighbour. It returns nil if there is no room for another.
func (m *mesh) addWeb(served *model) *neighbour {
	served.web.dialling = false
	if !m.makeRoom(true) {
		return nil
	}
	n := m.add(webSource, served.web.avoidedUntil)
	n.webModel = served
	served.web.source = n
	return n
}
