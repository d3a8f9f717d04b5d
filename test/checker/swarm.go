//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// The model is small and flatly routed, and a chatter has room for a fifth of it, so that nearly every turn must fetch.
// The side model is replaced again and again, to make old disks out of date and have donors make room.
const (
	mainModel  = "main"
	sideModel  = "side"
	sliceBytes = 8000
	denseBytes = 2 * sliceBytes
	modelBytes = denseBytes + 4*128*sliceBytes
	sideBytes  = denseBytes + 4*16*sliceBytes
	cacheBytes = modelBytes / 5
	// roomCopies is how many copies of the models fit on the honest donors' disks together.
	roomCopies = 6
)

// A swarm is the machines under test. Its methods report trouble of the checker's own through abort.
type swarm struct {
	*options
	life     context.Context
	abort    context.CancelCauseFunc
	record   *recorder
	internet *netns.Internet
	invite   string

	// seed is the machine of the seed, on which the operator's commands run too.
	seed *machine
	// trackers and watchers are paired by index. A watcher can reach only its own tracker, and asks it for its status.
	trackers, watchers []*machine
	donors, chatters   []*machine
	// visitor is a machine that starts a new process for each turn.
	visitor *machine
	// attackers has one machine for each network from which attacks come.
	attackers []*machine
	thief     *machine

	// main and real are the synthetic model and the one that llama.cpp runs. real is nil if the storm has no such model.
	main, real *model
	// seedFile is the path of the seed's own copy of the main model, which a fault may corrupt.
	seedFile string
	// genuine holds the right digest of each slice of the main and real models, by name.
	genuine map[string]string
	// lasting lists the names of the slices of the main and real models, which stay published through the storm.
	lasting []string
	census  census

	web    *webServer
	side   versions
	second *secondSwarm
	// changing means that the side model is being replaced again and again.
	changing atomic.Bool

	turns, faults atomic.Int64
	// haveHit holds the name of each attack that has reached a node.
	haveHit sync.Map
}

// must aborts the run if err is not nil.
func (s *swarm) must(err error) {
	if err != nil {
		s.abort(err)
	}
}

func (s *swarm) nodes() []*machine {
	return slices.Concat(s.trackers, []*machine{s.seed}, s.donors, s.chatters)
}

func (s *swarm) donorBytes() int {
	total := 0
	for _, m := range s.models() {
		total += m.bytes
	}
	return roomCopies * total / s.donorCount
}

// build makes the machines. Two volunteers in five are behind a router.
func (s *swarm) build() (err error) {
	if err := s.chooseModels(); err != nil {
		return err
	}
	nats := []netns.NAT{"", netns.Cone, "", "", netns.Symmetric, "", netns.Cone, "", netns.Cone, ""}
	group := func(name, role string, count int, nats []netns.NAT, args ...string) (machines []*machine) {
		for i := 0; i < count && err == nil; i++ {
			var m *machine
			m, err = s.newMachine(name+strconv.Itoa(i), role, nats[i%len(nats)])
			if err == nil {
				m.args = slices.Clip(append(slices.Clone(args), "--http", httpAddr))
				machines = append(machines, m)
			}
		}
		return machines
	}
	open := nats[:1]
	room := strconv.Itoa(s.donorBytes())
	misbehaviours := []string{"corrupt", "boast", "stall", "leech"}

	s.trackers = group(tracker, tracker, 2, open, "tracker")
	s.watchers = group("watcher", chatter, len(s.trackers), open)
	s.donors = group(donor, donor, s.donorCount, nats, "donate", "--disk", room)
	for _, model := range s.models() {
		steadyCount := (model.chatterCount + 9) / 10
		chatters := group(model.name+"-chatter", chatter, model.chatterCount+steadyCount, nats, "serve", "--cache", strconv.Itoa(model.cacheBytes))
		for i, m := range chatters {
			m.model = model
			m.steady = 1 <= i && i <= steadyCount
		}
		s.chatters = append(s.chatters, chatters...)
	}
	seeds := group(seed, seed, 1, open, "seed")
	visitors := group("visitor", chatter, 1, nats[1:])
	liars := group("liar", donor, len(misbehaviours), open)
	s.attackers = group("attacker", chatter, botnetNetworks, open)
	thieves := group("thief", seed, 1, open, "seed")
	if err != nil {
		return err
	}
	s.seed = seeds[0]
	s.visitor = visitors[0]
	s.thief = thieves[0]
	s.visitor.model = s.main
	for _, m := range s.attackers {
		s.must(m.limitLink(narrowLink))
	}
	for i, m := range liars {
		m.misbehaviour = misbehaviours[i]
		m.args = []string{"--misbehaviour", misbehaviours[i], "--disk", strconv.Itoa(modelBytes / 4)}
	}
	s.donors = append(s.donors, liars...)
	for i, w := range s.watchers {
		const only = "table ip watch { chain out { type filter hook output priority 0; ip daddr != %s reject; }; }"
		s.must(w.host.Nft(fmt.Sprintf(only, s.trackers[i].host.Addr)))
	}
	s.second, err = newSecondSwarm(s)
	if err != nil {
		return err
	}
	s.web, err = serveWeb(s)
	if err != nil {
		return err
	}
	return s.internet.Nft(fmt.Sprintf(cutRules, int(s.lossPercent*100)))
}

// launch founds the swarm as docs/guide/operate.md says, and starts every node.
func (s *swarm) launch() {
	for _, m := range s.nodes() {
		m.outdated.Store(s.older != "" && m.misbehaviour == "")
	}
	// The first tracker's identity is made by init, and moved to a machine of its own.
	first := s.trackers[0]
	s.invite = strings.TrimSpace(s.operate("init", first.host.Addr.String()))
	s.must(moveFile(filepath.Join(s.seed.dir, "operator", "root.pem"), s.rootKey()))
	founded := &drive{nodeDir: filepath.Join(s.seed.dir, tracker)}
	s.must(first.restore(image{filepath.Join(first.nodeDir, identityFile): founded.snapshot()[filepath.Join(founded.nodeDir, identityFile)]}))
	for _, m := range s.trackers {
		m.start("--json")
	}
	for _, m := range s.trackers[1:] {
		s.operate("trackers", "--add", m.id()+"@"+m.host.Addr.String(), "--root", s.rootKey())
	}

	s.main.full.file = s.generate("main.gguf", 1, 128)
	s.seedFile = s.generate("seed.gguf", 1, 128)
	s.publish(mainModel, s.seedFile)
	if s.real != nil {
		s.publish(realModel, s.real.full.file)
	}
	s.seed.start("--advertise", s.seed.host.Addr.String()+":4101")
	s.invite = strings.TrimSpace(s.operate("invite"))
	if s.trustsEveryone() {
		s.operate("enrol", "--everyone")
	}
	for i, m := range slices.Concat(s.donors, s.chatters) {
		if s.enrol && m.role == donor && m.misbehaviour == "" {
			m.invite = strings.TrimSpace(s.operate("enrol", m.name))
		}
		if m.misbehaviour == "" && i%3 == 1 {
			m.setClock(s.rng("clock", m.name))
		}
		m.start()
	}

	s.genuine = map[string]string{}
	for _, m := range s.models() {
		s.learn(m)
		s.lasting = append(s.lasting, m.slices...)
	}
}

// id returns what the node printed when it first started.
func (m *machine) id() string {
	var up struct{ ID string }
	until(m.swarm.life, func() bool {
		for line := range strings.Lines(m.said()) {
			if json.Unmarshal([]byte(line), &up) == nil {
				return true
			}
		}
		return m.process == nil || m.process.hasExited()
	})
	return up.ID
}

// operate runs one of the operator's commands.
func (s *swarm) operate(args ...string) string { return s.seed.order(args...) }

func (s *swarm) generate(name string, weights, experts int) (path string) {
	path = filepath.Join(s.dir, "disks", name)
	s.operate("generate", path, "--seed", strconv.Itoa(weights), "--layers", "4", "--experts", strconv.Itoa(experts),
		"--hot-share", "0", "--slice", strconv.Itoa(sliceBytes), "--dense", strconv.Itoa(denseBytes))
	return path
}

func (s *swarm) publish(model, source string) {
	s.operate(publishArgs(model, source)...)
	s.noteOrigin(model, source)
}

func publishArgs(model, file string) []string {
	return []string{"publish", file, "--name", model, "--chunk", strconv.Itoa(sliceBytes / 4)}
}

func (s *swarm) trustsEveryone() bool { return !s.enrol && !s.trustNobody }
