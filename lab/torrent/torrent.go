//go:build linux

package torrent

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// python is the interpreter that Debian's packages are installed for.
const python = "/usr/bin/python3"

// pollEvery is how often a node looks whether a model has been published.
const pollEvery = 100 * time.Millisecond

//go:embed peer.py
var script string

// Check returns an error unless this machine can run libtorrent.
func Check() error {
	if err := exec.Command(python, "-c", "import libtorrent").Run(); err != nil {
		return fmt.Errorf("%s cannot import libtorrent; install Debian's python3-libtorrent: %w", python, err)
	}
	return nil
}

// System is the [member.System] that runs a node on libtorrent.
func System(ctx context.Context, spec member.Spec, log *slog.Logger) (member.Peer, error) {
	if spec.Role == scenario.Tracker {
		return startTracker(spec.Listen)
	}
	if err := os.MkdirAll(spec.DataDir, 0o700); err != nil {
		return nil, err
	}
	child, err := member.StartChild(python, "-c", script, spec.Listen, spec.DataDir)
	if err != nil {
		return nil, err
	}
	p := &peer{Child: child, spec: spec, log: log, created: make(chan struct{}, len(spec.Models)), weights: newWeights()}
	go p.listen()
	if spec.Role == scenario.Donor {
		for _, m := range spec.Models {
			go p.keep(ctx, m.Name)
		}
	}
	return p, nil
}

// peer is a seed, a donor or a chatter.
type peer struct {
	*member.Child
	spec member.Spec
	log  *slog.Logger
	// created receives a signal when a torrent has been made.
	created chan struct{}
	sending sync.Mutex

	// weights, stopwatch and engine run a chatter's model.
	weights   *weights
	stopwatch *member.Stopwatch
	engine    *synth.Engine
}

// order is a line of peer.py's input.
type order struct {
	Do       string   `json:"do"`
	Model    string   `json:"model"`
	Torrent  string   `json:"torrent"`
	Trackers []string `json:"trackers"`
	Seed     bool     `json:"seed"`
	Keep     []int    `json:"keep"`
	Slices   []int    `json:"slices"`
}

func (p *peer) send(o order) error {
	p.sending.Lock()
	defer p.sending.Unlock()
	return json.NewEncoder(p.Input).Encode(o)
}

// listen takes in peer.py's output until it exits.
func (p *peer) listen() {
	for {
		var e struct {
			Event string
			Slice int
		}
		switch {
		case p.Output.Decode(&e) != nil:
			return
		case e.Event == "created":
			p.created <- struct{}{}
		default:
			p.weights.arrive(e.Slice)
		}
	}
}

// sharedPath is where every node finds a file about a model.
func (p *peer) sharedPath(model, suffix string) string {
	return filepath.Join(p.spec.LinksDir, model+suffix)
}

func (p *peer) slicePath(model string, slice int) string {
	return filepath.Join(p.spec.DataDir, model, fmt.Sprintf("%06d", slice))
}

// published waits until a seed has published the model.
func (p *peer) published(ctx context.Context, model string) (*manifest.Manifest, error) {
	for {
		raw, err := os.ReadFile(p.sharedPath(model, ".manifest"))
		if err == nil {
			return manifest.Parse(raw, manifest.Sum(raw))
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(pollEvery):
		}
	}
}

// keep has a donor fetch its share of a model.
func (p *peer) keep(ctx context.Context, model string) {
	m, err := p.published(ctx, model)
	if err == nil {
		err = p.send(order{Do: "add", Model: model, Torrent: p.sharedPath(model, ".torrent"), Keep: p.shareOf(m)})
	}
	if err != nil && ctx.Err() == nil {
		p.log.Error("cannot keep a model", "model", model, "error", err)
	}
}

// shareOf draws the slices of m that a donor keeps. They are the same after a restart.
func (p *peer) shareOf(m *manifest.Manifest) []int {
	var allBytes int64
	for _, model := range p.spec.Models {
		allBytes += model.Bytes
	}
	share := min(1, float64(p.spec.DiskBytes)/float64(allBytes))
	return rand.New(rand.NewPCG(uint64(p.spec.ID), 0)).Perm(m.Len())[:int(share*float64(m.Len()))]
}

// Join has a seed make its torrents, so that publishing later takes no time.
func (p *peer) Join(ctx context.Context) error {
	if p.spec.Role != scenario.Seed {
		return nil
	}
	err := p.seed(ctx)
	if err != nil {
		p.log.Error("cannot seed", "error", err)
	}
	return err
}

func (*peer) Hurry(bool) {}

func (p *peer) Chat(ctx context.Context, turn workload.Turn) (outcome member.Outcome, err error) {
	if p.engine == nil {
		if err := p.load(ctx); err != nil {
			return outcome, err
		}
	}
	outcome.ReplySHA256, err = turn.Play(ctx, p.engine, p.stopwatch.Wrote)
	outcome.Lap = p.stopwatch.Lap()
	return outcome, err
}

func (p *peer) load(ctx context.Context) error {
	model := p.spec.Model
	m, err := p.published(ctx, model)
	if err != nil {
		return err
	}
	p.weights.manifest = m
	p.weights.path = func(slice int) string { return p.slicePath(model, slice) }
	p.weights.want = func(slices []int) error { return p.send(order{Do: "want", Model: model, Slices: slices}) }
	used := usage(p.sharedPath(model, ".used"))
	p.weights.use = func(slices []int) error { return used.add(p.spec.ID, slices) }
	p.stopwatch = &member.Stopwatch{Weights: p.weights}
	p.engine = synth.New(m, p.stopwatch, synth.Options{TokenTime: p.spec.TokenTime})
	if err := p.send(order{Do: "add", Model: model, Torrent: p.sharedPath(model, ".torrent")}); err != nil {
		return err
	}
	// Without a hot set, prefetching raises the rival's p99 excess by a third: see journal/flat-routing-against-libtorrent.md.
	if p.spec.HasHotSet {
		go p.prefetch(ctx, m, used)
	}
	return nil
}
