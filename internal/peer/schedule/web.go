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
	// Dial contacts a model's server. It ends in a call of WebEvents.Connected or WebEvents.DialFailed.
	Dial(manifest.ModelID)
	// Request passes asks and cancels to a model's server. Each chunk that is not cancelled ends in a call of WebEvents.Arrived or WebEvents.Failed.
	Request(manifest.ModelID, *wire.Request)
	// Ping checks that a model's server is still there, and calls WebEvents.PingAnswered or WebEvents.PingNeedless if it is.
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
	// withheldUntil has, by index, the time before which the server is not asked for a slice that it has sent wrong.
	withheldUntil map[uint32]instant
}

// WebEvents takes a Scheduler's events that come from web servers.
type WebEvents struct{ sched *Scheduler }

// Connected reports that a model's web server has answered a Dial. It returns false if the connection is to be closed.
func (e WebEvents) Connected(id manifest.ModelID) bool {
	n := e.sched.mesh.addWeb(e.sched.model(id))
	if n == nil {
		return false
	}
	e.sched.mesh.ping(n)
	e.sched.download.nextPlan = e.sched.now
	return true
}

// DialFailed reports that a model's web server did not answer a Dial.
func (e WebEvents) DialFailed(id manifest.ModelID) {
	web := &e.sched.model(id).web
	web.dialling = false
	web.avoidedUntil = max(web.avoidedUntil, e.sched.now.plus(redialS))
}

// Disconnected reports that the caller has stopped using a model's web server.
func (e WebEvents) Disconnected(id manifest.ModelID) {
	if n := e.sched.model(id).web.source; n != nil {
		e.sched.mesh.remove(n)
	}
}

// PingAnswered reports that a model's web server has answered a Ping.
func (e WebEvents) PingAnswered(id manifest.ModelID) {
	if n := e.sched.model(id).web.source; n != nil {
		n.heardAt = e.sched.now
		e.sched.mesh.pingAnswered(n)
	}
}

// PingNeedless reports that a Ping was not sent, because the web server has just answered another request.
func (e WebEvents) PingNeedless(id manifest.ModelID) {
	if n := e.sched.model(id).web.source; n != nil {
		n.heardAt = e.sched.now
		n.pingedAt = 0
	}
}

// Arrived reports chunks from their model's web server. Its arguments mean what those of Scheduler.Arrived do.
func (e WebEvents) Arrived(ref manifest.Ref, chunks manifest.ChunkSet, heldMs int, kept bool) {
	e.sched.arrived(e.sched.model(ref.Model).web.source, ref, chunks, heldMs, kept)
}

// Failed reports that a request to a web server has failed, so that some chunks will not come.
// The scheduler treats that as it treats a busy seed, and asks again shortly.
func (e WebEvents) Failed(ref manifest.Ref, chunks manifest.ChunkSet) {
	if n := e.sched.model(ref.Model).web.source; n != nil {
		n.heardAt = e.sched.now
		e.sched.refused(n, &wire.Refuse{Ref: ref, Chunks: chunks, Busy: true})
	}
}

// Withhold keeps a model's web server from being asked for one slice for a while.
func (e WebEvents) Withhold(ref manifest.Ref, seconds float64) {
	web := &e.sched.model(ref.Model).web
	if web.withheldUntil == nil {
		web.withheldUntil = make(map[uint32]instant)
	}
	web.withheldUntil[ref.Index] = e.sched.now.plus(seconds)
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
