package tracker

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Probation is a donor's progress toward being established.
type Probation = probation

// NoteAudit reports whether an audit ends the probation.
func (p *Probation) NoteAudit(passed, delivered bool, now time.Time) bool {
	return p.noteAudit(passed, delivered, now)
}

// Serve runs a session on a Tracker that is not running.
func (t *Tracker) Serve(ctx context.Context, conn network.Conn) {
	t.mu.Lock()
	if t.broker == nil {
		t.broker = broker.New(noNetwork{})
	}
	t.mu.Unlock()
	t.serve(ctx, conn)
}

// noNetwork is a broker.Host that can dial nobody.
type noNetwork struct{}

func (noNetwork) ID() wire.PeerID                                           { return wire.PeerID{} }
func (noNetwork) CanDial(context.Context, wire.PeerID, netip.AddrPort) bool { return false }
func (noNetwork) SetRoute(func(wire.PeerID) func(wire.Message))             {}
func (noNetwork) TakeSpareCircuit(netip.Addr) bool                          { return false }
func (noNetwork) TakeReply(*wire.Reply)                                     {}

// Step does a tick's work, but sends no challenge: every audit that is due goes unanswered.
func (t *Tracker) Step() {
	t.followMetadata()
	audits := t.step()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range audits {
		t.endAudit(a.peer, unanswered, time.Now())
	}
}

// SetOverloaded has the tracker believe that it is dropping messages.
func (t *Tracker) SetOverloaded() { t.noteLoad(network.Load{Overloaded: true}) }

// BeginAudits does a tick's work, and returns whom it audits. The audits never end.
func (t *Tracker) BeginAudits() (audited []wire.PeerID) {
	for _, a := range t.step() {
		audited = append(audited, a.peer.ID)
	}
	return audited
}

// TimeOutAudits does a tick's work, and returns how many audits that began. They time out when the next tick is due, after gap.
func (t *Tracker) TimeOutAudits(gap time.Duration) int {
	audits := t.step()
	time.Sleep(gap)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range audits {
		t.judge(a, context.DeadlineExceeded, time.Now())
	}
	return len(audits)
}

// Measure does the parts of a tick that show the tracker to be running, and that follow the models' shortfalls.
func (t *Tracker) Measure() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stallDetector.noteTick(time.Now(), true, false)
	t.catchUp.looked = time.Now()
	t.shortfalls.watch(time.Now(), t.state.Ready)
}

// SpentBytes returns how much of a network's work allowance has been used, expressed as bytes sent.
func (t *Tracker) SpentBytes(network netip.Prefix) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return (burstUnits - int(t.networks[network].work.Tokens())) * bytesPerUnit
}

// Indexed returns how many peers the index has, silent ones included.
func (t *Tracker) Indexed() (peers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for range t.index.Peers() {
		peers++
	}
	return peers
}

// PassAudits does a tick's work, and has every audit that is due pass.
func (t *Tracker) PassAudits() {
	audits := t.step()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range audits {
		t.judge(a, nil, time.Now())
	}
}

// PlanWith makes the planner draw its random numbers from source.
func (t *Tracker) PlanWith(source rand.Source) {
	t.planner = placement.New(t.planner.Policy, rand.New(source))
}

// Responder returns a function that handles a peer's request as the socket's goroutine does, and reports whether it handled all of it.
// That goroutine leaves the rest of a request to listen if, say, orders are being written to the peer. The function then does listen's part too.
func (t *Tracker) Responder(from wire.PeerID) func(request []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.sessions[from]
	return func(request []byte) bool {
		used, ok := s.respond(request)
		if ok {
			return true
		}
		for rest := wire.NewReader(bytes.NewReader(request[used:])); s.handleNext(rest) == nil; {
			s.out.flush()
		}
		return false
	}
}

// SetMaxPeers changes how many peers a running tracker has room for.
func (t *Tracker) SetMaxPeers(peers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.occupancy.capacity = peers
}

// AlsoIndex adds a made-up model to the index of a tracker that has one real one.
func (t *Tracker) AlsoIndex(m index.Layout) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.index.SetModels(t.index.Models()[0].Layout, m)
}

// PlannedAt returns when the tracker last planned.
func (t *Tracker) PlannedAt() time.Time { return t.plannedAt }
