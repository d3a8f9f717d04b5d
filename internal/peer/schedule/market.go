package schedule

// Any chat is served at an idle uplink. To be served at a busy one, it needs the going rate, which is the urgency of the chats that
// keep it busy. So a chat takes what it can from idle uplinks before it competes for the others (downlink.roomAt).
// journal/going-rate.md says what that is worth.

// quoteS is for how long after it has stated an urgency a neighbour counts as chatting.
const quoteS = 5.0

// market knows how much competition there is in this node's part of the swarm.
type market struct {
	// crowded means that most of the neighbours' uplinks are busy. Only then is a fuller uplink worth a longer queue.
	crowded bool
	// otherChats means that some neighbour is chatting.
	otherChats bool
}

// reprice looks at the neighbours anew.
func (m *market) reprice(now instant, neighbours []*neighbour, busyLoad float64) {
	m.otherChats = false
	busy := 0
	for _, n := range neighbours {
		if n.load > busyLoad {
			busy++
		}
		if n.ownClaimS() > 0 && now.since(n.urgencyAt) < quoteS {
			m.otherChats = true
		}
	}
	m.crowded = 2*busy > len(neighbours)
}

// isContested reports whether other chats compete for a source's uplink. An origin always counts as contested, since it is to be spared.
func (s *state) isContested(n *neighbour) bool { return n.isOrigin() || n.load >= s.ContestedLoad }
