//go:build linux

// Package run plays a scenario on real processes, one a node, and records what
// happens. docs/contributing/lab.md describes the whole instrument.
//
// A run generates the models and the reference replies, lets the early nodes
// settle on unlimited links, starts the clock, and then follows the plan:
// arrivals, churn and events. It measures from outside: turns by its own clock,
// bytes at the links, and copies on the disks. It needs Linux.
package run

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/lab/census"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/slowclock"
	"github.com/kestrel-commons/kestrel/lab/virtual"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// The folders that a run makes under Options.Out, in place of any of these names.
const (
	dataDir     = "nodes"
	logsDir     = "logs"
	profilesDir = "profiles"
)

// Options say how to run a plan.
type Options struct {
	// Out is the folder for the logs, and for the nodes' disks while they run.
	Out string
	// SecondDisk, if set, is a folder on another disk, which holds every other node's.
	SecondDisk string

	// Connect makes the links, in a folder that does not exist yet.
	Connect func(dir string, p *plan.Plan) (Fabric, error)
	// NodeCommand runs member.Main, which finds System and Links in its Spec.
	NodeCommand   []string
	System, Links string

	// UsageProfile has the operator hold the product's sample chats, and publish each model with their profile.
	UsageProfile bool
	// Drafts gives the chatters' engines the drafts that llama.cpp makes.
	Drafts bool

	// ChunkKiB is the size of a chunk, before any scaling down.
	ChunkKiB int
	// Keep leaves the nodes' disks in place after the run.
	Keep bool
	// Debug makes the nodes log in detail.
	Debug bool
	// Profile is how many nodes of each group write CPU and heap profiles.
	Profile int
	// Progress receives lines that say how the run is going.
	Progress io.Writer

	// outAlias, if set, is the name by which the nodes know Out. It is the same in every run: see aliasOf.
	outAlias string
}

// Run plays the plan, and returns what was observed. No process outlives it.
func Run(ctx context.Context, p *plan.Plan, opts Options) (rec *report.Record, err error) {
	if slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.Exaggerates }) {
		return nil, errors.New("only the simulation plays nodes that exaggerate; use kestrel-lab sim")
	}
	defer becomeParent()()

	began := time.Now()
	scratch, err := newScratch()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch.Name()), scratch.Close()) }()
	scratchDir := scratch.Name()
	if opts.Links == member.VirtualLinks {
		alias, err := aliasOf(scratch)
		if err != nil {
			return nil, err
		}
		defer alias.Close()
		scratchDir = alias.Name()
	}
	s, err := newSwarm(p, opts, scratchDir)
	if err != nil {
		return nil, err
	}
	if !s.Keep {
		defer func() {
			for _, dir := range s.dataDirs() {
				err = errors.Join(err, removeAll(dir))
			}
		}()
	}
	site, ref, err := s.prepare(ctx)
	if err != nil {
		return nil, err
	}
	s.fabric, err = s.Connect(s.linksDir, p)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.fabric.Close()) }()
	s.operator, err = s.newOperator(ctx, site)
	if err != nil {
		return nil, err
	}
	if links, ok := s.fabric.(*virtual.Net); ok {
		if err := s.keepVirtualTime(links); err != nil {
			return nil, err
		}
	}
	s.printf("models and reference replies are ready after %.0f s", time.Since(began).Seconds())
	if err := s.observe(ctx, ref); err != nil {
		return nil, err
	}
	if err := s.inspect(ref); err != nil {
		return nil, err
	}
	s.record.SetupS = s.zeroTime.Sub(began).Seconds()
	return &s.record, nil
}

func newSwarm(p *plan.Plan, opts Options, scratch string) (s *swarm, err error) {
	opts.Out, err = filepath.Abs(opts.Out)
	if err != nil {
		return nil, err
	}
	if opts.SecondDisk != "" {
		opts.SecondDisk, err = filepath.Abs(opts.SecondDisk)
		if err != nil {
			return nil, err
		}
	}
	if opts.Links == member.VirtualLinks {
		opts.outAlias = filepath.Join(scratch, "out")
		if err := errors.Join(os.MkdirAll(opts.Out, 0o755), os.Symlink(opts.Out, opts.outAlias)); err != nil {
			return nil, err
		}
	}
	s = &swarm{
		Options: opts, plan: p, linksDir: filepath.Join(scratch, "links"),
		record: report.Record{Plan: p, System: opts.System, Links: opts.Links, ChunkKiB: opts.ChunkKiB, Slow: slowclock.Factor()},
	}
	s.loop = eventLoop{clock: &s.clock, inbox: make(chan func(), len(p.Nodes)), over: make(chan struct{})}
	disks := s.dataDirs()
	for i := range p.Nodes {
		s.nodes = append(s.nodes, newHost(&p.Nodes[i], filepath.Join(disks[i%len(disks)], p.Nodes[i].Name())))
	}
	for _, dir := range append(disks, s.path(logsDir), s.path(profilesDir)) {
		err = errors.Join(err, removeAll(dir))
		if dir != s.path(profilesDir) || s.Profile > 0 {
			err = errors.Join(err, os.MkdirAll(dir, 0o755))
		}
	}
	return s, err
}

// prepare makes the models and the reference, unless the machine is too small.
func (s *swarm) prepare(ctx context.Context) (*site, *workload.Reference, error) {
	available, err := measureCapacity(s.dataDirs())
	if err != nil {
		return nil, nil, err
	}
	if err := available.check(needOf(s.plan, nil, s.Links)); err != nil {
		return nil, nil, err
	}
	site, err := s.generate(filepath.Join(s.dataDirs()[0], "site"))
	if err != nil {
		return nil, nil, err
	}
	ref, err := workload.NewReference(ctx, s.plan, site.files)
	if err != nil {
		return nil, nil, err
	}
	return site, ref, available.check(needOf(s.plan, ref.Needs, s.Links))
}

// observe runs the nodes from the start phase to the end, with the census beside them.
func (s *swarm) observe(ctx context.Context, ref *workload.Reference) error {
	s.needs = ref.Needs
	s.clock.restart()
	s.census = census.New(s.operator.manifests, s.fabric.Reported, s.clock.nowS)
	defer s.shutdown(ctx)

	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.virtual != nil {
		s.census.CheckFilesWith(virtual.Holds)
	} else {
		sweeping.Go(func() { s.sweep(ctx) })
	}

	if err := s.settle(ctx); err != nil {
		return err
	}
	if err := s.play(ctx, ref.Needs); err != nil {
		return err
	}
	s.conclude(ref)
	return nil
}

// dataDirs returns the folders among which the nodes' disks are dealt out.
func (o Options) dataDirs() []string {
	first := filepath.Join(cmp.Or(o.outAlias, o.Out), dataDir)
	if o.SecondDisk == "" {
		return []string{first}
	}
	return []string{first, filepath.Join(o.SecondDisk, dataDir)}
}

func (o Options) path(names ...string) string {
	return filepath.Join(append([]string{o.Out}, names...)...)
}
