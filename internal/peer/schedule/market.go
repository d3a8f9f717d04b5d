package schedule

import "slices"

// Any chat is served at an idle uplink. To be served at a busy one, it needs the going rate, which is the urgency of the chats that
// keep it busy. So a chat takes what it can from idle uplinks before it competes for the others (downlink.roomAt).
// journal/going-rate.md says what that is worth.

// quoteS is how long a neighbour's stated urgency counts towards the going rate.
const quoteS = 5.0

// market knows the going rate in this node's part of the swarm.
type market struct {
	// goingRateS is the median urgency of the neighbours that are chatting.
	goingRateS float64
	// crowded means that most of the neighbours' uplinks are busy. Only then is a fuller uplink worth a longer queue.
	crowded bool
	// quotes is the memory that reprice reuses.
	quotes []float64
}

// reprice works out the going rate anew. If no neighbour has stated an urgency lately, it keeps the last one.
func (m *market) reprice(now instant, neighbours []*neighbour, busyLoad float64) {
	m.quotes = m.quotes[:0]
	busy := 0
	for _, n := range neighbours {
		if n.load > busyLoad {
			busy++
		}
		if claimS := n.ownClaimS(); claimS > 0 && now.since(n.urgencyAt) < quoteS {
			m.quotes = append(m.quotes, claimS)
		}
	}
	m.crowded = 2*busy > len(neighbours)
	if len(m.quotes) > 0 {
		slices.Sort(m.quotes)
		m.goingRateS = m.quotes[(len(m.quotes)-1)/2]
	}
}

// hasOtherChats reports whether any neighbour was chatting at the last call of reprice.
func (m *market) hasOtherChats() bool { return len(m.quotes) > 0 }

// isContested reports whether other chats compete for a source's uplink. An origin always counts as contested, since it is to be spared.
func (s *state) isContested(n *neighbour) bool { return n.isOrigin() || n.load >= s.ContestedLoad }
