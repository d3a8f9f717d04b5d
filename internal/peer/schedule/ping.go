package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer can die, or be cut off, without closing its connection. Only a ping tells that from a peer that is serving others first.
// And only a new packet shows that it is back, since both ends of a connection repeat old ones less and less often.
// See journal/what-a-fault-costs.md.

const (
	// pingWhileOwingS is how long a source that holds a chat up may be silent before it is first pinged. One that answers, and still
	// sends no chunk, may be silent for twice as long each time, up to stuckS. A ping that it does not answer is repeated this often.
	pingWhileOwingS = 1.0
	// pingWhileOwingRepairS replaces stuckS for a volunteer that owes chunks for a repair. It is short, because a volunteer should
	// never keep a repair waiting.
	pingWhileOwingRepairS = 2.0
	// pingWhileIdleS is how long an idle neighbour may be silent before it is pinged, since routers forget quiet flows.
	pingWhileIdleS = 120.0
	// pingTimeoutS is how long a neighbour may leave a ping unanswered before it is dropped.
	pingTimeoutS = 25.0
)

// pingIfDue pings a neighbour that has been silent for too long.
func (m *mesh) pingIfDue(n *neighbour) {
	switch {
	case n.pingedAt == 0 && m.now.since(n.heardAt) > m.allowedSilenceS(n):
		m.ping(n)
	case m.unansweredForS(n) > n.rttS+pingWhileOwingS*float64(n.repeatedPings+1) && n.holdsChatUp():
		n.repeatedPings++
		m.Effects.Send(n.peer.ID, &wire.Ping{})
	}
}

// allowedSilenceS returns how long a neighbour may send nothing before it is pinged.
func (m *mesh) allowedSilenceS(n *neighbour) float64 {
	owingS := n.owingS(m.now)
	switch {
	case n.kind != webSource && n.lostAskAt > n.heardAt && m.role == wire.Chatter:
		return pingWhileOwingS
	case n.pendingBytes == 0:
		return pingWhileIdleS
	case !n.isOrigin() && slices.ContainsFunc(n.asks, func(a ask) bool { return a.class == wire.ClassRepair }):
		return pingWhileOwingRepairS
	case owingS < pingWhileOwingS || !n.holdsChatUp():
		return stuckS
	default:
		return min(max(pingWhileOwingS, owingS/2), stuckS)
	}
}

// holdsChatUp reports whether a peer owes chunks that a chat awaits. Background copies can wait, and are not worth more pings.
func (n *neighbour) holdsChatUp() bool { return n.kind != webSource && n.ahead(wire.ClassDemand) > 0 }

// unansweredForS returns how long a neighbour has sent nothing while it owed the answer to a ping.
func (m *mesh) unansweredForS(n *neighbour) float64 {
	if n.pingedAt == 0 {
		return 0
	}
	return m.now.since(max(n.pingedAt, n.heardAt))
}

func (m *mesh) ping(n *neighbour) {
	n.pingedAt = m.now
	if n.kind == webSource {
		m.Web.Ping(n.webModel.id)
	} else {
		m.Effects.Send(n.peer.ID, &wire.Ping{})
	}
}

func (m *mesh) receivePing(n *neighbour, p *wire.Ping) {
	if p.Reply {
		m.pingAnswered(n)
	} else {
		m.Effects.Send(n.peer.ID, &wire.Ping{Reply: true})
	}
}

// pingAnswered times a neighbour's round trip. The shortest one counts, since the others include queueing.
func (m *mesh) pingAnswered(n *neighbour) {
	switch rttS := m.now.since(n.pingedAt); {
	case n.pingedAt == 0:
	case n.repeatedPings > 0: // The answer to a repeat must not be taken for that to the next ping.
		n.repeatedPings--
	default:
		if !n.rttMeasured || rttS < n.rttS {
			n.rttS = rttS
			n.rttMeasured = true
		}
		n.pingedAt = 0
	}
}
