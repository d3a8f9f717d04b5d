package schedule

import (
	"fmt"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"os"
)

func (s *Scheduler) Why(ref manifest.Ref) string {
	w := s.download.wants.byRef[ref]
	switch {
	case w == nil:
		return ""
	case w.awaited():
		return "demand"
	case w.favour == relay:
		return "relay"
	case w.favour == spread:
		return "spread"
	}
	return [...]string{"demand", "repair", "prefetch", "extra", "none"}[w.class]
}

func (s *Scheduler) Urgency() float64 { return s.download.urgencyS() }

func (s *Scheduler) Dump() string {
	h, d := s.help, s.download
	var open, whole, needed, likely3, maxv, sources, letdown int
	for _, w := range d.wants.order {
		if w.favour != noFavour && w.missing().Empty() {
			whole++
		} else if w.favour != noFavour {
			open++
		}
	}
	for _, v := range h.votes {
		needed += min(v.needed, 1)
		maxv = max(maxv, v.likely)
		if v.likely >= 3 {
			likely3++
		}
	}
	for _, n := range s.neighbours {
		sources += min(1, len(n.asks))
		letdown += min(1, n.letDowns)
	}
	const mb = 8e-6
	return fmt.Sprintf("nb %d src %d letdown %d up %.0f/%.0f load %.2f down %.0f/%.0f urg %.0f | debt %.1fs wishers %d votes %d (needed %d, 3+ %d, max %d) favours %d open %d whole | wants %d awaited %d reached %d", len(s.neighbours), sources, letdown,
		h.link.recent.rate(s.now)*mb, h.uplink()*mb, h.link.load(), d.link.recent.rate(s.now)*mb, d.link.capacity()*mb, s.urgencyS(), h.debt/spreadCost/h.uplink(), h.hungry, len(h.votes), needed, likely3, maxv, open, whole, len(d.wants.order), d.wants.awaited, 0)
}

var trace = os.Getenv("KR") != ""

func (s *Scheduler) Dump2() string {
	d := s.download
	const mb = 8e-6
	var pend, unasked, awaited float64
	var src, fast, fastIdle, fastHave int
	for _, w := range d.wants.order {
		if w.awaited() {
			unasked += w.bytes(w.unasked())
			awaited += w.bytes(w.missing())
		}
	}
	top := ""
	for _, n := range s.neighbours {
		pend += n.pending
		src += min(1, len(n.asks))
		if n.uplink > 2e7 {
			fast++
			if n.load < 0.5 {
				fastIdle++
			}
			for _, w := range d.wants.order {
				if w.awaited() && !d.offer(n, w).Intersect(w.missing()).Empty() {
					fastHave++
					top += fmt.Sprintf(" [%.0f l%.1f p%.0f]", d.rate(n)*mb, n.load, n.pending/d.chunkBytes)
					break
				}
			}
		}
	}
	c := d.chunkBytes
	return fmt.Sprintf("urg %.1f down %.0f/%.0f nb %d fast %d idle %d have %d src %d pend %.0f room %.0f/%.0f held %.2f aw %d: %.0f unasked %.0f due %.2f%s", s.urgencyS(), d.link.moment.rate(s.now)*mb, d.link.capacity()*mb, len(s.neighbours), fast, fastIdle, fastHave, src, pend/c, d.link.room(0)/c, d.link.room(2)/c, d.link.heldS, d.wants.awaited, awaited/c, unasked/c, d.due.since(d.now), top)
}
func envI(k string, d int) int {
	if v := os.Getenv(k); v != "" {
		fmt.Sscan(v, &d)
	}
	return d
}

func (s *Scheduler) Dump3() string {
	d := s.download
	out := fmt.Sprintf("urg %.0f down %.0f/%.0f due %.1f", s.urgencyS(), d.link.moment.rate(s.now)*8e-6, d.link.capacity()*8e-6, d.due.since(d.now))
	for _, w := range d.wants.order {
		if !w.awaited() && w.favour == noFavour {
			continue
		}
		out += fmt.Sprintf("\n@    #%d f%d age %.1f miss %d asked %d fin %.1f wished %v lk %d listed %d beyond %d:", w.ref.Index, w.favour, d.now.since(w.began), w.missing().Len(), w.asked.Len(), w.finishS, w.wished, w.search.lookups, w.search.listed, w.search.beyond)
		for _, n := range s.neighbours {
			o := d.offer(n, w).Intersect(w.missing()).Len()
			if o == 0 {
				continue
			}
			p := 0
			for _, a := range n.asks {
				if a.want == w {
					p += a.chunks.Len()
				}
			}
			out += fmt.Sprintf(" [up%.0f r%.0f l%.1f o%d p%d]", n.uplink*8e-6, d.rate(n)*8e-6, n.load, o, p)
		}
	}
	return out
}
