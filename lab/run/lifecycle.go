//go:build linux

package run

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// leaveS is how long a node that is told to leave has before it is killed.
const leaveS = 10

func (s *swarm) arrive(h *host) {
	h.arrived = true
	s.bringUp(h)
}

// bringUp moves a host that is down towards running: first the changes to its disk, then,
// if no fault holds it, a new process.
func (s *swarm) bringUp(h *host) {
	switch {
	case h.process != nil || h.gone || h.working:
	case len(h.diskChanges) > 0:
		change := h.diskChanges[0]
		h.diskChanges = h.diskChanges[1:]
		h.working = true
		s.loop.offload(change, func() {
			h.working = false
			s.bringUp(h)
		})
	case h.holds == 0:
		s.loop.fail(s.start(h))
	}
}

func (s *swarm) start(h *host) error {
	spec := s.specOf(h)
	first := h.nextTurn()
	p := &process{cmd: s.fabric.Command(h.ID, s.NodeCommand), idle: first == len(h.turns)}
	s.fabric.Start(h.ID)
	s.fabric.SetPaused(h.ID, false) // The previous process may have died while it was paused.
	spec.Started = s.clock.now()
	err := p.spawn(spec, s.logPath(h),
		func(n member.Note) { s.loop.post(func() { s.noted(h, n) }) },
		func() {
			if s.virtual != nil {
				s.virtual.Exited(h.ID)
			}
			s.loop.post(func() { s.exited(h) })
		})
	if err != nil {
		return fmt.Errorf("start %s: %w", h.Name(), err)
	}
	h.process = p
	s.recount(h)
	if !p.idle { // A chatter's first turn starts with its process.
		h.turns[first] = turn{begun: true, beganS: s.clock.seconds(spec.Started)}
	} else if h.Chat != nil {
		s.stay(h)
	}
	return nil
}

// specOf is all that a node's process is told. The product sees only its settings.
func (s *swarm) specOf(h *host) member.Spec {
	spec := member.Spec{
		ID: h.ID, Role: h.Role, Misbehaviour: h.Misbehaviour, System: s.System, Links: s.Links, Birthday: s.plan.Birthday,
		LinksDir: s.linksDir, DataDir: h.dir, DiskBytes: h.DiskBytes,
		Listen: s.fabric.Listen(h.ID).String(), NewSwarm: s.zeroTime.IsZero(), BesideSeed: h.Link.SeedsUplink,
		Invite: s.operator.invite.String(), Debug: s.Debug,
	}
	if h.Role == scenario.Seed {
		spec.OperatorDir = s.operator.siteOf(h.ID).folderDir()
		if s.plan.Scenario.Web {
			spec.WebDir = s.operator.siteOf(h.ID).dir
		}
	}
	for i, m := range s.plan.Scenario.Models {
		model := member.Model{Name: s.operator.manifests[i].Name(), Bytes: s.operator.manifests[i].Bytes(), Before: !m.Published.Timed}
		if h.Role == scenario.Seed {
			model.File = s.operator.siteOf(h.ID).files[i]
		}
		spec.Models = append(spec.Models, model)
	}
	if h.Chat != nil {
		spec.Model = s.manifestOf(h).Name()
		routing := s.plan.Scenario.Model(h.Chat.Model).Routing
		spec.HasHotSet = routing.Hot > 0 && routing.HotShare > 0.5
		spec.FirstTurn = h.nextTurn()
		spec.Turns = workload.Turns(s.plan.Scenario, h.Chat)[spec.FirstTurn:]
		spec.TokenTime = time.Duration(s.plan.Scenario.Model(h.Chat.Model).TokenMs * float64(time.Millisecond))
		if model := s.plan.Scenario.Model(h.Chat.Model); s.Drafts {
			spec.Drafts = &member.Drafts{Layers: model.Layers, Experts: model.Experts, Needs: s.needs[h.ID]}
		}
	}
	if s.profiles(h) {
		spec.ProfilePrefix = s.path(profilesDir, h.Name())
	}
	return spec
}

// profiles reports whether the host writes profiles. The first few of each group
// do, which is a fair sample, since a group's order is random.
func (s *swarm) profiles(h *host) bool {
	before := h.ID - s.Profile
	return s.Profile > 0 && !h.Replacement && (before < 0 || s.nodes[before].Group != h.Group)
}

// noted takes in a note from the host's process.
func (s *swarm) noted(h *host, n member.Note) {
	h.process.notesRead++
	switch n.Kind {
	case member.Ready:
		h.process.ready = true
	case member.Relayed:
		if !s.zeroTime.IsZero() {
			h.relayedBytes += n.Bytes
		}
	case member.Began:
		h.turns[n.Turn] = turn{begun: true, beganS: s.clock.seconds(n.At)}
	case member.Ended:
		h.turns[n.Turn].end = &n
		h.process.notePeaks(&h.cost)
		if n.Turn == len(h.turns)-1 {
			s.stay(h)
		}
	}
}

// stay has a chatter with no turns left leave when its stay is over.
func (s *swarm) stay(h *host) {
	h.process.idle = true
	s.loop.at(s.clock.nowS()+h.Chat.StayS, func() {
		h.gone = true
		s.stop(h, scenario.Leave)
	})
}

// stop ends a host's process. Leave asks it to go, and kills it leaveS later.
// Any other action silences its link and kills it at once, so that peers hear nothing.
func (s *swarm) stop(h *host, how scenario.Action) {
	p := h.process
	if p == nil {
		return
	}
	p.notePeaks(&h.cost)
	p.stopping = true
	if how != scenario.Leave {
		s.fabric.Silence(h.ID)
		p.signal(syscall.SIGKILL)
		return
	}
	s.order(h, member.Leave)
	s.loop.at(s.clock.nowS()+leaveS, func() {
		if h.process == p {
			s.stop(h, scenario.Kill)
		}
	})
}

func (s *swarm) stopAll(how scenario.Action) {
	for _, h := range s.nodes {
		s.stop(h, how)
	}
}

// order sends an order to the host's process.
func (s *swarm) order(h *host, order member.Order) {
	h.process.tell(order)
	if s.virtual != nil {
		s.virtual.Ordered(h.ID)
	}
}

// setPaused stops the host's process, or lets it go on.
func (s *swarm) setPaused(h *host, paused bool) {
	s.fabric.SetPaused(h.ID, paused)
	switch {
	case s.virtual != nil: // The links stop the node's clock, and need its process to go on taking packets.
	case paused:
		h.process.signal(syscall.SIGSTOP)
	default:
		h.process.signal(syscall.SIGCONT)
	}
}

// exited records the end of the host's process, and restarts it if it is due to.
func (s *swarm) exited(h *host) {
	p := h.process
	h.process = nil
	h.cost.CPU += p.cpu()
	h.endOutages(s.clock.nowS())
	s.fabric.Silence(h.ID)
	// A panic on the way out is a crash too; the lab's own signals are not.
	if state := p.cmd.ProcessState; !p.stopping || state.ExitCode() > 0 {
		what := fmt.Sprintf("%s at %.1f s: %v", h.Name(), s.clock.nowS(), state)
		s.record.Crashes = append(s.record.Crashes, what)
		s.printf("crashed: %s", what)
	}
	if !p.stopping {
		h.gone = true
		h.crashed = true
		s.lose(crash, h)
	}
	s.bringUp(h)
}

// shutdown ends every process, letting each log its last figures if it can.
func (s *swarm) shutdown(ctx context.Context) {
	defer close(s.loop.over)
	running := func(h *host) bool { return h.process != nil }
	s.loop.tasks = nil
	for _, h := range s.nodes {
		h.gone = true
		if running(h) {
			s.stop(h, scenario.Leave)
			s.setPaused(h, false)
		}
	}
	if s.virtual != nil && s.loop.run(ctx, func() bool { return !slices.ContainsFunc(s.nodes, running) }) != nil {
		s.stopAll(scenario.Kill)
	}
	deadline := time.After(leaveS * time.Second)
	for slices.ContainsFunc(s.nodes, func(h *host) bool { return running(h) || h.working }) {
		select {
		case do := <-s.loop.inbox:
			do()
		case <-deadline:
			s.stopAll(scenario.Kill)
		}
	}
}
