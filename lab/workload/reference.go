package workload

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Reference is what every turn of a plan does on a full local copy, with none
// of the swarm's code. Its fields are indexed by node, then by turn.
type Reference struct {
	// Replies holds the Digest of each turn's reply.
	Replies [][]string
	Needs   [][]plan.Need
	// Asks is like Needs, but has every ask of the engine's in full. It is nil for a chatter whose disk has room for twice its needs.
	Asks [][]plan.Need
}

// NewReference plays every chatter's turns. paths holds the file of each of the
// plan's models, as Generate returns them.
func NewReference(ctx context.Context, p *plan.Plan, paths []string) (*Reference, error) {
	ref := &Reference{
		Replies: make([][]string, len(p.Nodes)), Needs: make([][]plan.Need, len(p.Nodes)), Asks: make([][]plan.Need, len(p.Nodes)),
	}
	for i, m := range p.Scenario.Models {
		if err := ref.add(ctx, p, m.Name, paths[i]); err != nil {
			return nil, fmt.Errorf("the reference for model %q: %w", m.Name, err)
		}
	}
	return ref, nil
}

func (ref *Reference) add(ctx context.Context, p *plan.Plan, model, path string) error {
	file, err := synth.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	g, ctx := errgroup.WithContext(ctx)
	workers := runtime.GOMAXPROCS(0)
	for first := range workers {
		g.Go(func() error {
			// One engine serves many chatters, so that it reads each slice once.
			r := &recorder{File: file, read: make([]bool, file.Len())}
			e := synth.New(file, r, synth.Options{})
			for id := first; id < len(p.Nodes); id += workers {
				if chat := p.Nodes[id].Chat; chat != nil && chat.Model == model {
					if err := ref.play(ctx, p, id, e, r); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return g.Wait()
}

func (ref *Reference) play(ctx context.Context, p *plan.Plan, id int, e *synth.Engine, r *recorder) error {
	chat := p.Nodes[id].Chat
	model := p.Scenario.Model(chat.Model)
	roomMB := diskMB(p, id)
	r.asked = make([]bool, r.Len())
	r.notesAll = roomMB > 0 && roomMB < model.MB()
	neededMB := 0.0
	for i, turn := range Turns(p.Scenario, chat) {
		r.asks = 0
		r.need = nil
		r.all = nil
		reply, err := turn.Play(ctx, e, nil)
		if err != nil {
			return err
		}
		if dense := plan.DenseMiss(model); i == 0 && len(dense.Slices) > 0 {
			r.need = slices.Insert(r.need, 0, dense)
			r.all = slices.Insert(r.all, 0, dense)
		}
		neededMB += r.need.MB(model)
		ref.Replies[id] = append(ref.Replies[id], reply)
		ref.Needs[id] = append(ref.Needs[id], r.need)
		ref.Asks[id] = append(ref.Asks[id], r.all)
	}
	if !r.notesAll || roomMB >= 2*neededMB {
		ref.Asks[id] = nil
	}
	return nil
}

// recorder is a full local copy that notes which experts one chatter asks it for.
type recorder struct {
	*synth.File
	// read says, for each slice, whether the engine has read it for any chatter.
	read []bool
	// asked says, for each slice, whether the chatter has asked for it in any turn.
	asked []bool
	// asks is how many requests the engine has made in this turn. It makes one for each layer of each pass.
	asks int
	need plan.Need
	// all holds this turn's requests in full, if notesAll is set.
	all      plan.Need
	notesAll bool
}

func (r *recorder) Acquire(ctx context.Context, ask []int) (release func(), err error) {
	if spec := r.Spec(); ask[0] >= r.Dense() {
		miss := plan.Miss{Pass: r.asks / spec.Layers, Layer: r.asks % spec.Layers}
		whole := miss
		r.asks++
		for _, slice := range ask {
			expert := (slice - r.Dense()) % spec.Experts
			if r.notesAll {
				whole.Slices = append(whole.Slices, expert)
			}
			if !r.asked[slice] {
				r.asked[slice] = true
				miss.Slices = append(miss.Slices, expert)
			}
		}
		if miss.Slices != nil {
			r.need = append(r.need, miss)
		}
		if r.notesAll {
			r.all = append(r.all, whole)
		}
	}
	return r.File.Acquire(ctx, ask)
}

// Read returns a slice's bytes only the first time. The engine keeps its hash, and reads it again in later turns only so that a
// store can find damage. Those reads would be nearly all the cost of a large swarm's reference.
func (r *recorder) Read(ctx context.Context, slice int, buf []byte) ([]byte, error) {
	if r.read[slice] {
		return buf[:0], nil
	}
	r.read[slice] = true
	return r.File.Read(ctx, slice, buf)
}
