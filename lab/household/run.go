//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/kernel"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// The machines of a trial. The home's peers follow, senders first.
const (
	home = iota
	tracker
	// far is the other end of the video call and of the competing upload.
	far
	firstPeer
)

const (
	// settleTime lets every node start and learn whether it can be dialled.
	settleTime = 5 * time.Second
	sliceBytes = 20e6
)

// run plays the trial. Measuring begins with the first dial, so it includes the ramp.
func (t trial) run(program string, span time.Duration) (o *outcome, err error) {
	dir, err := os.MkdirTemp("", "household")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	p := t.plan()
	links, err := kernel.Create(filepath.Join(dir, "links"), p)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, links.Close()) }()
	for id := range p.Nodes {
		links.Start(id)
	}
	parts := t.parts(links)
	if program != "" {
		s, err := t.startSwarm(program, dir, links, span)
		defer stop(s.tracker)
		if err != nil {
			return nil, err
		}
		parts, err = s.useProgram(parts)
		if err != nil {
			return nil, err
		}
	}
	links.StartClock()
	if t.noUDP {
		if err := blockUDP(links); err != nil {
			return nil, err
		}
	}

	begin := time.Now().Add(settleTime)
	if t.laterRate > 0 {
		defer time.AfterFunc(settleTime+span/4, func() { links.Slow(home, t.laterRate) }).Stop()
	}
	records := make([]record, len(parts))
	var group errgroup.Group
	for i, part := range parts {
		part.Begin = begin
		part.End = begin.Add(span)
		group.Go(func() error { return perform(links, part, &records[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return newOutcome(parts, records, span, links.Lag()), nil
}

func (t trial) plan() *plan.Plan {
	nat := scenario.Open
	switch {
	case t.punched:
		nat = scenario.Cone
	case t.relayed:
		nat = scenario.Symmetric
	}
	p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1}}
	add := func(l plan.Link, nat scenario.NAT) {
		p.Nodes = append(p.Nodes, plan.Node{ID: len(p.Nodes), Link: l, NAT: nat, Misbehaviour: scenario.Honest})
	}
	add(t.home, nat)
	add(link(1000, 1000, 0, 100), scenario.Open)
	add(link(1000, 1000, 0, 100), scenario.Open)
	for range t.senders + t.receivers {
		add(t.peer, nat)
	}
	for t.punched && !p.Punchable(home, firstPeer) {
		p.Seed++
	}
	return p
}

func blockUDP(links *kernel.Net) error {
	port := links.Listen(home).Port()
	cmd := links.Command(home, []string{"nft", "-f", "-"})
	cmd.Stdin = strings.NewReader(fmt.Sprintf(`table ip firewall {
		chain in  { type filter hook input priority filter; udp dport %d drop; }
	}`, port))
	return cmd.Run()
}

// parts returns what each process of the trial is to do.
func (t trial) parts(links *kernel.Net) []part {
	peer := func(id int) wire.Peer {
		p := wire.Peer{ID: idOf(id), Reach: wire.ReachDialable, Addrs: []string{links.Listen(id).String()}}
		switch {
		case id == tracker:
			p.Role = wire.Tracker
		case t.punched:
			p.Reach = wire.ReachCone
			p.Addrs = nil
		case t.relayed:
			p.Reach = wire.ReachSymmetric
			p.Addrs = nil
		}
		return p
	}
	node := func(id int, role wire.Role, sources ...wire.Peer) part {
		return part{Kind: kindNode, Machine: id, Addr: links.Listen(id), Role: role, Tracker: peer(tracker), Sources: sources}
	}
	own := node(home, wire.Donor)
	own.Bursty = t.bursty
	if t.seed {
		own.Role = wire.Seed
	}
	if t.oneSlice {
		own.Bytes = sliceBytes
	}
	parts := []part{node(tracker, wire.Tracker), {Kind: kindFar, Machine: far, Addr: links.Listen(far)}}
	for i := range t.senders {
		sender := node(firstPeer+i, wire.Donor)
		for other := 0; t.meshed && other < i; other++ {
			sender.Idle = append(sender.Idle, peer(firstPeer+other))
		}
		parts = append(parts, sender)
		own.Sources = append(own.Sources, peer(firstPeer+i))
	}
	for i := range t.receivers {
		receiver := node(firstPeer+t.senders+i, wire.Chatter, peer(home))
		receiver.Bursty = t.bursty
		parts = append(parts, receiver)
	}
	if t.call {
		parts = append(parts, part{Kind: kindCall, Machine: home, Addr: links.Listen(far)})
	}
	if t.rival {
		parts = append(parts, part{Kind: kindRival, Machine: home, Addr: links.Listen(far)})
	}
	return append(parts, own)
}

// perform runs a part in a process on its machine.
func perform(links *kernel.Net, p part, r *record) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	script, err := json.Marshal(p)
	if err != nil {
		return err
	}
	cmd := links.Command(p.Machine, []string{self, "-act", string(script)})
	cmd.Stderr = os.Stderr
	if p.Machine == home {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	}
	output, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("the %s on machine %d: %w", p.Kind, p.Machine, err)
	}
	return json.Unmarshal(output, r)
}
