package sim

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

var debugging = os.Getenv("KD") != ""

type debug struct {
	needs map[int]map[manifest.Ref]bool
	users map[manifest.Ref]int
	chats int
	rows  map[string]*[400]float64
	last  int
}

const bucket = 10 * time.Second

func (w *world) note(key string, v float64) {
	d := w.dbg
	if d.rows[key] == nil {
		d.rows[key] = new([400]float64)
	}
	d.rows[key][(w.now-w.zero)/bucket] += v
}

func (w *world) debugStart() {
	d := &debug{needs: map[int]map[manifest.Ref]bool{}, users: map[manifest.Ref]int{}, rows: map[string]*[400]float64{}}
	w.dbg = d
	for _, h := range w.hosts {
		d.needs[h.ID] = map[manifest.Ref]bool{}
		if h.Chat != nil {
			d.chats++
		}
		for _, need := range h.needs {
			for _, m := range need {
				for _, r := range w.model(h.Chat.Model).refs(m) {
					d.needs[h.ID][r] = true
					d.users[r]++
				}
			}
		}
	}
	var look func()
	look = func() {
		w.after(time.Second, look)
		for _, h := range w.hosts {
			if k := os.Getenv("KN"); k != "" && h.serves() && strings.Contains(h.kind(), k) && (w.now-w.zero)%(20*time.Second) == 10*time.Second && h.process.node.sched.Stats().Neighbours > 0 {
				fmt.Printf("@%.0f %s %s\n", w.nowS(), h.Name(), h.process.node.sched.Dump())
			}
			if k := os.Getenv("KC"); k != "" && h.live() && h.Name() == k {
				fmt.Printf("@%.0f %s\n", w.nowS(), h.process.node.sched.Dump3())
			}
			if h.serves() {
				w.note("up "+h.kind()+" cap", h.up.nominalBytesPerS)
			}
			if h.Chat != nil && h.live() && h.process.node.chat.turn != nil {
				d.last = int((w.now - w.zero) / bucket)
				if c := h.process.node.chat; c.layers < c.model.spec.Layers {
					w.note("in prompt", 125000)
				} else {
					w.note("in reply", 125000)
				}
			}
		}
	}
	look()
}

func (h *host) kind() string {
	speed := "slow"
	if h.Link.UpMbit >= 100 {
		speed = "FAST"
	}
	return fmt.Sprint(h.Role, " ", speed, " ", h.NAT)
}

func (w *world) debugFrame(s *socket, f *frame) {
	d := w.dbg
	from, to := s.owner, s.far.owner
	b := float64(f.bytes)
	w.note("up "+from.kind(), b)
	heat := "cold"
	if 2*d.users[f.ref] > d.chats {
		heat = "hot"
	} else if d.users[f.ref] == 0 {
		heat = "unused"
	} else if d.users[f.ref] > 2 {
		heat = "warm"
	}
	w.note(fmt.Sprint("heat ", from.Role, " ", heat), b)
	fl := to.node.disk.file(f.ref)
	dup := float64(f.chunks.Intersect(to.node.disk.chunks(f.ref)).Len()) / float64(f.chunks.Len())
	wanted, _ := to.node.sched.Wanted(f.ref)
	if fl.whole {
		dup = 1
	}
	what := to.node.sched.Why(f.ref)
	if !wanted {
		what = "dropped"
	}
	if !d.needs[to.ID][f.ref] && to.Role == scenario.Chatter {
		what += " UNNEEDED"
	}
	w.note(fmt.Sprint("to ", to.Role, " ", what), b*(1-dup))
	if to.Role == scenario.Donor {
		w.note(fmt.Sprint("to donor ", what, " ", heat), b*(1-dup))
	}
	w.note(fmt.Sprint("to ", to.Role, " dup"), b*dup)
	if from.NAT == scenario.Open && from.Role != scenario.Seed {
		w.note(fmt.Sprint("dial ", from.Link.UpMbit >= 100, " to ", to.Role, " ", to.NAT, " ", to.node.sched.Why(f.ref)), b)
	}
	if from.Role == scenario.Seed {
		nw := float64(f.chunks.Minus(w.models[f.ref.Model].seeded[f.ref.Index]).Len()) / float64(f.chunks.Len())
		w.note("seed new "+heat, b*nw)
		w.note("seed rep "+heat, b*(1-nw))
		st := "none"
		for _, h := range w.hosts {
			if h.Role == scenario.Seed || h.Role == scenario.Tracker || h == to.node.host || !h.serves() {
				continue
			}
			if h.disk.has(f.ref) {
				st = "whole " + string(h.Role)
				if h.Role == scenario.Donor {
					break
				}
			} else if st == "none" && !h.disk.chunks(f.ref).Intersect(f.chunks).Empty() {
				st = "part"
			}
		}
		w.note("seed rep holder "+st, b*(1-nw))
		w.note("seed rep why "+what, b*(1-nw))
		w.note("seed rep to "+to.kind(), b*(1-nw))
		w.note("seed new to "+to.kind(), b*nw)
	}
}

func (w *world) debugEnd() {
	d := w.dbg
	per := d.last/9 + 1
	fmt.Printf("%-32s", "Mbit/s")
	for i := 0; i <= d.last; i += per {
		fmt.Printf("%5d", i*10)
	}
	fmt.Println()
	for _, k := range slices.Sorted(maps.Keys(d.rows)) {
		line, top := "", 0.0
		for i := 0; i <= d.last; i += per {
			sum := 0.0
			for _, v := range d.rows[k][i : i+per] {
				sum += v * 8e-6 / 10 / float64(per)
			}
			line, top = line+fmt.Sprintf("%5.0f", sum), max(top, sum)
		}
		if strings.HasSuffix(k, " cap") {
			continue
		}
		if c := d.rows[k+" cap"]; c != nil {
			line += fmt.Sprintf("  /%.0f", c[d.last/2]*8e-7)
		}
		if top > 14 || strings.HasPrefix(k, "in ") {
			fmt.Printf("%-32s%s\n", k, line)
		}
	}
}
