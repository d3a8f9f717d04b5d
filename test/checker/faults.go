//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// These are the kinds of fault that the checker injects, as the record names them.
const (
	kill         = "kill"
	leave        = "leave"
	pause        = "pause"
	starve       = "starved of processor time"
	upgrade      = "upgrade"
	cut          = "cut off"
	deaf         = "cut off, inwards"
	mute         = "cut off, outwards"
	partition    = "partition"
	oldDisk      = "restart on an old disk"
	emptyDisk    = "restart on an empty disk"
	rottenDisk   = "restart on a rotten disk"
	fullRestart  = "restart on a full disk"
	fullDisk     = "full disk"
	rot          = "rot while running"
	clock        = "restart with the clock hours off"
	restartAlone = "restart alone"
	lossy        = "a tenth of packets lost"
	suspend      = "kestrel pause"
	throttle     = "rates capped"
	ban          = "ban"
	killEngine   = "llama.cpp killed"
)

// theNetwork is the node on which a record blames partitions.
const theNetwork = "the network"

// cutRules drops packets on the wire, where neither end is told. Its parameter is how many in 10,000 are always lost.
const cutRules = `table bridge cuts {
	set deaf { type ifname; }
	set mute { type ifname; }
	set apart { type ifname; }
	set lossy { type ifname; }
	chain forward {
		type filter hook forward priority 0;
		oifname @deaf drop
		iifname @mute drop
		iifname @apart oifname != @apart drop
		iifname != @apart oifname @apart drop
		iifname @lossy numgen random mod 10 < 1 drop
		oifname @lossy numgen random mod 10 < 1 drop
		numgen random mod 10000 < %d drop
	}
}`

// restarts lists the kinds of fault that end a node's process and start another.
var restarts = []string{kill, leave, oldDisk, emptyDisk, rottenDisk, fullRestart, clock, restartAlone}

// faultKinds returns the kinds of fault that the machine suffers in a storm.
func (m *machine) faultKinds() []string {
	s := m.swarm
	kinds := []string{kill, leave, pause, starve, cut, deaf, mute, oldDisk, emptyDisk, rottenDisk, fullRestart, fullDisk, lossy}
	switch m.role {
	case chatter:
		kinds = append(kinds, rot, restartAlone, suspend, throttle)
		if m.model == s.real {
			kinds = append(kinds, killEngine)
		}
	case donor:
		kinds = append(kinds, suspend, throttle)
	case seed:
		kinds = append(kinds, rot)
	}
	if s.skewed != "" {
		kinds = append(kinds, clock)
	}
	return slices.DeleteFunc(kinds, func(kind string) bool { return m.steady && slices.Contains(restarts, kind) })
}

// injectFaults causes one fault after another on a machine until ctx ends, and leaves it healthy.
func (m *machine) injectFaults(ctx context.Context) {
	s := m.swarm
	kinds := m.faultKinds()
	rest := s.rest
	if m.role == tracker {
		rest *= 2 // A tracker needs longer between faults, or it would hardly ever catch up.
	}
	rng := s.rng("faults", m.name)
	old := m.snapshot()
	for {
		// Going through a shuffled list reaches every kind sooner than drawing at random would.
		rng.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		for _, kind := range kinds {
			if !sleep(ctx, between(rng, rest/4, 7*rest/4)) {
				return
			}
			m.upgradeIfDue()
			length := drawLength(rng)
			details := rand.New(rand.NewPCG(rng.Uint64(), 0)) // A separate generator keeps the disk's contents from changing later draws.
			m.duringFault(kind, func() { m.applyFault(kind, details, &old, func() { sleep(ctx, length) }) })
		}
	}
}

// drawLength makes most faults brief, and some long enough for the victim to be given up for dead.
func drawLength(rng *rand.Rand) time.Duration {
	if rng.IntN(10) == 0 {
		return between(rng, noticeDeath, noticeDeath+10*time.Second)
	}
	return between(rng, 0, 4*time.Second)
}

func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rng.Int64N(int64(most-least)))
}

// duringFault records that a fault is in force for as long as f runs.
func (m *machine) duringFault(kind string, f func()) {
	began := time.Now()
	m.note("%s", kind)
	m.activeFaults.Add(1)
	f()
	m.healedAt.Store(time.Now().UnixNano())
	m.activeFaults.Add(-1)
	m.note("healed: %s", kind)
	m.swarm.record.add(event{Node: m.name, Began: began, Fault: &fault{Kind: kind, Role: m.role}})
	m.swarm.faults.Add(1)
}

// applyFault causes a fault, calls last to wait out its length, and undoes it. old is the disk that oldDisk goes back to.
func (m *machine) applyFault(kind string, rng *rand.Rand, old *image, last func()) {
	s := m.swarm
	restart := func(sig syscall.Signal, meanwhile func() error) {
		m.stop(sig)
		last()
		s.must(meanwhile())
		m.start()
	}
	nothing := func() error { return nil }
	switch kind {
	case kill:
		restart(syscall.SIGKILL, nothing)
	case leave:
		restart(syscall.SIGTERM, nothing)
	case clock:
		m.setClock(rng)
		restart(syscall.SIGKILL, nothing)
	case oldDisk:
		restart(syscall.SIGKILL, func() error {
			older := *old
			*old = m.snapshot()
			return m.restore(older)
		})
	case emptyDisk:
		// Invites name the trackers, so only the others can come back as strangers.
		restart(syscall.SIGKILL, func() error { return m.wipe(m.role == tracker || rng.IntN(2) == 0) })
	case rottenDisk:
		restart(syscall.SIGKILL, func() error { return m.rot(rng, func(string) bool { return false }) })
	case fullRestart, fullDisk:
		s.must(m.fill())
		if kind == fullRestart {
			m.stop(syscall.SIGKILL)
			m.start()
		}
		last()
		s.must(m.free())
	case rot:
		if m.role == seed {
			s.rotSeedFile(rng, last)
		} else {
			s.must(m.rot(rng, sparedWhileRunning))
		}
	case pause:
		m.freeze(last)
	case starve:
		m.starve(last)
	case cut:
		m.unplug(last, "deaf", "mute")
	case deaf:
		m.unplug(last, "deaf")
	case mute:
		m.unplug(last, "mute")
	case lossy:
		m.unplug(last, "lossy")
	case suspend:
		m.order("pause")
		last()
		m.order("resume")
	case throttle:
		limit := []string{"max-upload", "max-download"}[rng.IntN(2)]
		m.order("config", limit, "100kbit")
		last()
		m.order("config", "--unset", limit)
	case killEngine:
		m.killChildren()
	case restartAlone:
		m.repeatAlone(rng)
	}
}

// unplug puts the machine in some sets of cutRules for as long as f runs.
func (m *machine) unplug(f func(), sets ...string) {
	change := func(verb string) {
		for _, set := range sets {
			m.swarm.must(m.swarm.internet.Nft(fmt.Sprintf("%s element bridge cuts %s { %q }", verb, set, m.plug)))
		}
	}
	change("add")
	f()
	change("delete")
}

// setClock draws how far the machine's clock is wrong. That takes effect when its node next starts.
func (m *machine) setClock(rng *rand.Rand) {
	if m.swarm.skewed != "" {
		m.skew = between(rng, time.Hour, 30*time.Hour) * time.Duration(1-2*rng.IntN(2))
	}
}

// sparedWhileRunning reports whether a file is an unfinished slice. Those are not corrupted, since their digests keep changing.
func sparedWhileRunning(path string) bool { return filepath.Ext(path) == ".part" }

func (s *swarm) rotSeedFile(rng *rand.Rand, last func()) {
	sound, err := os.ReadFile(s.seedFile)
	if err != nil {
		s.abort(err)
		return
	}
	rotten := slices.Clone(sound)
	for range len(s.main.slices) / 3 {
		rotten[rng.IntN(len(rotten))] ^= 1
	}
	s.must(overwrite(s.seedFile, rotten))
	last()
	s.must(overwrite(s.seedFile, sound))
}

// split now and then partitions a third of the nodes from the rest, on top of any other faults.
func (s *swarm) split(ctx context.Context) {
	for rng := s.rng("partitions", ""); sleep(ctx, between(rng, s.rest, 5*s.rest)); {
		length := drawLength(rng)
		f := func() { sleep(ctx, length) }
		for _, m := range s.nodes() {
			if inner := f; rng.IntN(3) == 0 {
				f = func() { m.unplug(inner, "apart") }
			}
		}
		began := time.Now()
		f()
		s.record.add(event{Node: theNetwork, Began: began, Fault: &fault{Kind: partition, Role: "network"}})
		s.faults.Add(1)
	}
}
