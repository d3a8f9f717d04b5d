package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// A node that wants much of a model does not look each slice up. It keeps a mesh
// of neighbours that have the model, and follows what they hold.
const (
	// meshWants is the number of wants from which that pays.
	meshWants = 4
	// followLingerS bridges the gaps between one layer's wants and the next's.
	followLingerS = 2.0
	// A chatter's mesh starts at meshSize neighbours, and a donor's at
	// donorMeshSize. Until the downlink is full, a chatter adds meshGrowth more
	// every discoverS, and every rewireS once it has meshMost.
	meshSize      = 24
	donorMeshSize = 16
	meshGrowth    = 8
	meshMost      = 32
	discoverS     = 2.0
	rewireS       = 24.0
)

// tendMesh follows the neighbours, and looks for more, for each model that much
// is wanted of.
func (s *Scheduler) tendMesh() {
	if s.SeedOnly || s.role == wire.Seed {
		return
	}
	for _, m := range s.learned {
		wanted := s.wantsMuchOf(m)
		if wanted {
			m.wanted = s.now
		} else if !m.following {
			continue
		}
		m.following = s.since(m.wanted) < followLingerS
		mesh := 0
		for _, n := range s.neighbours {
			s.follow(n, m)
			if v := n.view(m); v != nil && len(v.holds) > 0 {
				mesh++
			}
		}
		if more := s.meshLacks(m, mesh); wanted && more > 0 {
			m.discovered = s.now
			s.Effects.Discover(m.id, more)
		}
	}
}

func (s *Scheduler) wantsMuchOf(m *model) bool {
	wants, likelyCount := 0, m.stake == nil || s.mayStake(m.stake)
	for _, w := range s.wants.order {
		if w.model == m && (w.class == wire.ClassDemand || (w.likely && likelyCount)) {
			if wants++; wants == meshWants {
				return true
			}
		}
	}
	return false
}

// meshLacks returns how many more neighbours to look for now.
func (s *Scheduler) meshLacks(m *model, mesh int) int {
	size, pauseS := meshSize, discoverS
	if m.stake != nil {
		size = donorMeshSize
	}
	if mesh >= size/2 {
		if m.stake != nil || s.down.full(s.now) {
			return 0
		}
		if len(s.neighbours) >= meshMost {
			pauseS = rewireS
		}
	}
	if s.since(m.discovered) < pauseS {
		return 0
	}
	return max(size-mesh, meshGrowth)
}

// follow starts or stops following a neighbour, as the model's wants require.
func (s *Scheduler) follow(n *neighbour, m *model) {
	if v := n.view(m); !n.seed && m.following != (v != nil && v.following) {
		n.viewOrNew(m).following = m.following
		s.Effects.Send(n.peer.ID, &wire.Follow{Model: m.id, Stop: !m.following})
	}
}

// Discovered takes the answer to a Discover.
func (s *Scheduler) Discovered(sources []wire.Source) {
	for _, source := range sources {
		s.dial(source.Peer, false)
	}
}
