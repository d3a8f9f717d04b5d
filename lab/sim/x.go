package sim

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

var O struct {
	Buf, Up, Down, Gov, Idle bool
	Watch                    int
	From, For                float64
}

// idle classifies the idle uplink of volunteers.
func (e *explainer) idle() {
	w := e.w
	m := w.models[0]
	var chats []*node
	need := map[*node]map[uint32]bool{}
	front := 0
	for _, h := range w.hosts {
		if h.Chat != nil && h.live() && h.process.node.chat.turn != nil {
			n := h.process.node
			chats = append(chats, n)
			need[n] = map[uint32]bool{}
			if len(n.chat.asked) > 0 {
				front = max(front, m.Layer(int(n.chat.asked[0].Index)))
			}
			if n.chat.turn.Turn > 0 || n.chat.layers > m.spec.Layers {
				front = m.spec.Layers
			}
			for _, r := range n.chat.asked {
				need[n][r.Index] = true
			}
		}
	}
	count := map[uint32]int{}
	for _, h := range w.hosts {
		if len(h.needs) > 0 {
			for _, miss := range h.needs[0] {
				for _, r := range m.refs(miss) {
					count[r.Index]++
				}
			}
		}
	}
	var sum [6]float64
	for _, h := range w.hosts {
		if !h.serves() || h.Role == scenario.Seed {
			continue
		}
		k := 0
		for i, c := range count {
			if !h.keeps(m.ref(i)) || 2*c < count[0] || m.Layer(int(i)) > front {
				continue
			}
			k = max(k, 1)
			for _, n := range chats {
				if n.disk.has(m.ref(i)) {
					continue
				}
				k = max(k, 2)
				if n.reaches(h.self) {
					k = max(k, 3)
				}
				if n.peers[h.self.ID] != nil {
					k = max(k, 4)
				}
			}
		}
		if k == 0 && h.Role == scenario.Donor && second(w) {
			c := 0
			for _, n := range chats {
				if n.peers[h.self.ID] != nil {
					c++
				}
			}
			fmt.Printf(" %v/%d:%s:%.1f", fmt.Sprint(h.NAT)[:1], c, h.process.node.sched.HelpDebug(), e.hosts[h.ID].upShare)
		}
		sum[k] += (1 - e.hosts[h.ID].upShare) * h.up.bytesPerS * 8e-6
		sum[5] += h.up.bytesPerS * 8e-6
	}
	fmt.Printf("%3.0f chats %d front %d idle: nohot %.0f unneeded %.0f unreach %.0f unconn %.0f conn %.0f of %.0f\n", w.nowS(), len(chats), front, sum[0], sum[1], sum[2], sum[3], sum[4], sum[5])
}

func second(w *world) bool { return int(w.nowS())%24 == 0 && w.nowS() > 10 && w.nowS() < 60 }
