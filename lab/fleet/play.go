//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

const (
	// startEvery spaces out a machine's early nodes.
	startEvery = 25 * time.Millisecond
	// joinPatience is how long the machines may take to meet, and the early nodes to join once all have started.
	joinPatience = 3 * time.Minute
)

// A machine plays its share of a plan.
type machine struct {
	options
	plan    *plan.Plan
	carrier *carrier
	party   *party
	program string

	invite, model string
	// publish signs the model into the catalogue. It is nil unless the seed is here.
	publish func() error

	// mu guards all that follows, and the hosts.
	mu     sync.Mutex
	hosts  []*host
	record record
	// over means that no more nodes may start.
	over bool
	// processes counts the nodes' processes that have yet to be cleared away.
	processes sync.WaitGroup
}

// play runs this machine's nodes, and writes its record. If ctx ends after time 0, the record has what happened until then.
func play(ctx context.Context, o options) error {
	switch {
	case o.data == "" || o.out == "":
		return errors.New("say -data and -out")
	case o.nth < 0 || o.nth >= len(o.machines) || o.Apart < 0 || o.Apart >= len(o.machines):
		return errors.New("-nth and -apart must each be less than the number of -machines")
	}
	began := time.Now()
	p, err := o.plan()
	if err != nil {
		return err
	}
	m := &machine{options: o, plan: p}
	m.record = record{Settings: o.settings, Nth: o.nth, Machines: len(o.machines), Cores: runtime.NumCPU(), Complaints: map[string]*complaint{}}
	m.program, err = os.Executable()
	if err := errors.Join(err, os.MkdirAll(o.out, 0o755), os.MkdirAll(o.data, 0o755)); err != nil {
		return err
	}
	machineOf := deal(p, len(o.machines), o.Apart)
	for id := range p.Nodes {
		if machineOf[id] == o.nth {
			m.hosts = append(m.hosts, m.newHost(&p.Nodes[id]))
		}
	}
	goAheadOfNodes()
	m.carrier, err = newCarrier(p, machineOf, o.nth)
	if err != nil {
		return err
	}
	defer m.carrier.close()
	_ = m.carrier.namespace.Do(becomeParent)
	m.party, err = joinParty(ctx, o.machines, o.nth, m.carrier.unbundle)
	if err != nil {
		return err
	}
	defer m.party.listener.Close()
	m.carrier.run(m.party)

	if err := m.found(ctx); err != nil {
		return err
	}
	for _, roles := range [][]scenario.Role{{scenario.Tracker}, {scenario.Seed}, {scenario.Donor, scenario.Chatter}} {
		if err := m.join(ctx, roles); err != nil {
			return err
		}
	}
	m.record.SetupS = time.Since(began).Seconds()
	err = m.follow(ctx)
	m.shutDown()
	return errors.Join(err, m.record.write(filepath.Join(o.out, fmt.Sprintf("record-%d.json.gz", o.nth))))
}

// found makes the swarm. The machines tell each other their servers' keys, and then the seed's machine tells the invite.
func (m *machine) found(ctx context.Context) error {
	type introduction struct {
		Settings string
		Keys     map[int]wire.PeerID
	}
	ours := introduction{fmt.Sprint(m.settings, m.machines), map[int]wire.PeerID{}}
	for _, h := range m.hosts {
		if isServer(h.Node) {
			key, err := node.Identity(h.dir)
			if err != nil {
				return err
			}
			ours.Keys[h.ID] = key
		}
	}
	word, _ := json.Marshal(ours)
	firstMeeting, cancel := context.WithTimeoutCause(ctx, joinPatience,
		errors.New("some machine has not answered; a run that was still ending may have had its port"))
	defer cancel()
	words, err := m.party.meet(firstMeeting, string(word))
	if err != nil {
		return err
	}
	all := introduction{}
	for i, word := range words {
		if err := json.Unmarshal([]byte(word), &all); err != nil || all.Settings != ours.Settings {
			return fmt.Errorf("machine %d was started with other flags than this one", i)
		}
	}
	var news string
	if slices.ContainsFunc(m.hosts, func(h *host) bool { return h.Role == scenario.Seed }) {
		news, err = m.beOperator(ctx, all.Keys)
		if err != nil {
			return err
		}
	}
	words, err = m.party.meet(ctx, news)
	if err == nil {
		_, err = fmt.Sscan(cmp.Or(words...), &m.invite, &m.model)
	}
	return err
}

func (m *machine) operatorDir() string { return filepath.Join(m.data, "operator") }

// beOperator makes the catalogue and the model, and returns the invite and the model's name.
func (m *machine) beOperator(ctx context.Context, keys map[int]wire.PeerID) (string, error) {
	var trackers []wire.Peer
	for _, id := range withRole(m.plan, scenario.Tracker) {
		trackers = append(trackers, wire.Peer{ID: keys[id], Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{listenAddr(id).String()}})
	}
	seed := withRole(m.plan, scenario.Seed)[0]
	folder, err := publish.Init(m.operatorDir(), trackers, []wire.PeerID{keys[seed]}, listenAddr(seed).String())
	if err != nil {
		return "", err
	}
	files, err := workload.Generate(m.plan, m.data)
	if err := errors.Join(err, folder.TrustEveryone(true)); err != nil {
		return "", err
	}
	sc := m.plan.Scenario
	sliced, err := folder.Slice(ctx, files[0], publish.Options{ChunkBytes: plan.ChunkBytes(m.ChunkKiB, sc.Models[0].SliceMB, sc.Scale)})
	if err != nil {
		return "", err
	}
	m.publish = func() error { return folder.Add(sliced, popularity.Profile{}) }
	invite, err := folder.Invite()
	return fmt.Sprint(invite, " ", sliced.Name()), err
}

// join starts the early nodes of some roles, and waits until those of every machine have joined.
func (m *machine) join(ctx context.Context, roles []scenario.Role) error {
	var waiting []*host
	for _, h := range m.hosts {
		if h.Early && slices.Contains(roles, h.Role) && ctxtime.Sleep(ctx, startEvery) {
			waiting = append(waiting, h)
			m.locked(func() { m.start(h) })
		}
	}
	for deadline := time.Now().Add(joinPatience); len(waiting) > 0 && ctxtime.Sleep(ctx, 100*time.Millisecond); {
		m.locked(func() { waiting = slices.DeleteFunc(waiting, func(h *host) bool { return h.Ready != 0 }) })
		if len(waiting) > 0 && time.Now().After(deadline) {
			return fmt.Errorf("%d nodes did not join the swarm; see %s", len(waiting), waiting[0].logPath())
		}
	}
	_, err := m.party.meet(ctx, "")
	log.Printf("the early nodes have joined: %v", roles)
	return err
}

func (m *machine) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

// after does something, under the lock, unless the run is over by then.
func (m *machine) after(seconds float64, do func()) {
	if seconds != plan.Never {
		time.AfterFunc(time.Duration(seconds*float64(time.Second)), func() {
			m.locked(func() {
				if !m.over {
					do()
				}
			})
		})
	}
}

// follow starts the clock, and plays the plan until no machine has a turn left.
func (m *machine) follow(ctx context.Context) error {
	m.locked(m.schedule)
	sc := m.plan.Scenario
	if m.publish != nil && ctxtime.Sleep(ctx, time.Duration(sc.Models[0].Published.AtS*float64(time.Second))) {
		if err := m.publish(); err != nil {
			return err
		}
	}
	for samples := 0; ; samples++ {
		atS := float64(samples) * member.GaugeEvery.Seconds()
		ctxtime.Sleep(ctx, time.Duration(m.record.Zero-member.Now())+time.Duration(samples)*member.GaugeEvery)
		state := ""
		if busy := m.sample(atS); busy && atS < cmp.Or(m.UntilS, sc.LimitS) {
			state = "busy"
		}
		m.record.RunS = atS
		if states, err := m.party.meet(ctx, state); err != nil || cmp.Or(states...) == "" {
			return err
		}
	}
}

// schedule sets a timer for everything that the plan does to this machine's nodes.
func (m *machine) schedule() {
	m.record.Zero = member.Now()
	for _, h := range m.hosts {
		if !h.Early {
			m.after(h.StartS, func() { m.start(h) })
		}
		m.after(h.ChurnS, func() { m.remove(h, m.plan.Scenario.Group(h.Group).Churn.How) })
		for _, k := range m.Kills {
			if k.Node == h.ID {
				m.after(k.AtS, func() { m.stop(h, scenario.Kill) })
				m.after(k.AtS+k.ForS, func() { m.start(h) })
			}
		}
	}
}

func (m *machine) shutDown() {
	m.locked(func() {
		m.over = true
		for _, h := range m.hosts {
			m.stop(h, scenario.Leave)
		}
	})
	m.processes.Wait()
	for _, h := range m.hosts {
		m.readLog(h)
		if h.Started != 0 {
			m.record.Nodes = append(m.record.Nodes, &h.nodeRecord)
		}
	}
}
