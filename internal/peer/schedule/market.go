package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// Any chat is served at an idle uplink. To be served at a busy one, it needs the going rate, which is the urgency of the chats that
// keep it busy. So a chat takes what it can from idle uplinks before it competes for the others (downlink.roomAt).
// journal/going-rate.md says what that is worth.

// market knows how much competition there is in this node's part of the swarm.
type market struct {
	// crowded means that most of the neighbours' uplinks are busy. Only then is a fuller uplink worth a longer queue.
	crowded bool
	// meanClaimS is the mean of the urgencies that the neighbours' chats last stated.
	meanClaimS float64
}

// reprice looks at the neighbours anew.
func (m *market) reprice(neighbours []*neighbour, busyLoad float64) {
	busy := 0
	var claimsS, chats float64
	for _, n := range neighbours {
		if n.load > busyLoad {
			busy++
		}
		if n.peer.Role == wire.Chatter && n.ownClaimS() > 0 {
			claimsS += n.ownClaimS()
			chats++
		}
	}
	m.meanClaimS = claimsS / max(chats, 1)
	m.crowded = 2*busy > len(neighbours)
}

// isContested reports whether other chats compete for a source's uplink. An origin always counts as contested, since it is to be spared.
func (s *state) isContested(n *neighbour) bool { return n.isOrigin() || n.load >= s.ContestedLoad }
