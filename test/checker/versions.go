//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const catalogMetric = "kestrel_catalog_version"

// versions are the full copies of all that has been published as the side model. It is safe for concurrent use.
type versions struct {
	mu     sync.Mutex
	copies []*fullCopy
}

func (v *versions) add(full *fullCopy) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.copies = append(v.copies, full)
}

func (v *versions) index(full *fullCopy) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Index(v.copies, full)
}

// answer fills in what each version would reply.
func (v *versions) answer(ctx context.Context, t *turn) error {
	v.mu.Lock()
	copies := slices.Clone(v.copies)
	v.mu.Unlock()
	for _, full := range copies {
		probe := *t
		if err := full.answer(ctx, &probe); err != nil {
			return err
		}
		t.Versions = append(t.Versions, probe.Reference)
	}
	return nil
}

// drawSideTurn picks one of a few long requests, which are likely to be under way when the model changes.
func drawSideTurn(rng *rand.Rand) *turn {
	return &turn{Model: sideModel, Prompt: fmt.Sprint("side", rng.IntN(4)), Tokens: 8, Stream: rng.IntN(2) == 0}
}

// changeModels keeps replacing the side model until ctx ends. Every other version comes from the web server,
// every fourth is withdrawn for a while first, and every third is signed by a new key.
//
// The operator deletes each version's file as it retires it, so that the donors have its last copies. Where no donor is
// trusted, only a discard could free any copy of such a version, so there it deletes just one from each kind of origin.
func (s *swarm) changeModels(ctx context.Context) {
	defer s.changing.Store(false)
	operate := func(change func()) {
		s.seed.roomy.Lock()
		defer s.seed.roomy.Unlock()
		change()
	}
	removedFrom := map[bool]bool{} // Its key says whether the file was on the web server.
	for weights := 2; sleep(ctx, s.rest); weights++ {
		retire := func() {
			wasOnWeb := weights%2 == 0
			upgraded := !slices.ContainsFunc(s.nodes(), func(m *machine) bool { return m.outdated.Load() })
			if weights > 2 && (!s.trustNobody || (upgraded && !removedFrom[wasOnWeb])) {
				removedFrom[wasOnWeb] = true
				s.removeSideOrigin()
			}
		}
		withdraws := weights%4 == 1
		if withdraws {
			operate(func() {
				retire()
				s.relist(s.seed, nil, "withdraw", sideModel)
			})
			sleep(ctx, s.rest/4)
		}
		if weights%3 == 0 {
			operate(s.rotateKey)
		}
		operate(func() {
			if !withdraws {
				retire()
			}
			s.replaceSideModel(weights, weights%2 == 1)
		})
		s.changing.Store(true)
		log.Printf("%d turns, %d faults", s.turns.Load(), s.faults.Load())
	}
}

// replaceSideModel publishes new weights under the same name, and returns their full copy.
func (s *swarm) replaceSideModel(weights int, onWeb bool) *fullCopy {
	name := fmt.Sprintf("side%d.gguf", weights)
	source := s.generate(name, weights, 16)
	full := &fullCopy{program: s.kestrel, file: source + ".reference"} // This name outlives the published one.
	s.must(os.Link(source, full.file))
	s.side.add(full)
	if onWeb {
		source = s.web.url(name)
	}
	s.relist(s.seed, full, publishArgs(sideModel, source)...)
	s.noteOrigin(sideModel, source)
	return full
}

// relist has the operator or the thief run a command, after which the side model is full, or is withdrawn if that is nil.
func (s *swarm) relist(signer *machine, full *fullCopy, command ...string) {
	began := time.Now()
	signer.order(command...)
	l, err := signer.listing()
	s.must(err)
	l.Index = s.side.index(full)
	l.Forged = signer == s.thief
	s.record.add(event{Node: signer.name, Began: began, Listing: &l})
}

// listing returns what the catalogue that was last signed on the machine says of the side model.
func (m *machine) listing() (listing, error) {
	var envelope struct{ Payload []byte }
	var catalog struct {
		Version int64
		Models  []struct{ Name, Manifest string }
	}
	raw, err := os.ReadFile(filepath.Join(m.dir, "operator", "catalog.json"))
	if err != nil {
		return listing{}, err
	}
	if err := json.Unmarshal(raw, &envelope); err != nil {
		return listing{}, err
	}
	if err := json.Unmarshal(envelope.Payload, &catalog); err != nil {
		return listing{}, err
	}
	l := listing{Catalog: catalog.Version}
	for _, model := range catalog.Models {
		if model.Name == sideModel {
			l.Version = fmt.Sprintf("%s@%.12s", model.Name, model.Manifest)
		}
	}
	return l, nil
}

// tryRestartedTrackers replaces the side model just after every tracker has restarted. While they catch up,
// each chatter has the old version's weights, and must answer with the new one.
func (s *swarm) tryRestartedTrackers() {
	for _, m := range s.trackers {
		m.duringFault(kill, func() {
			m.stop(syscall.SIGKILL)
			m.start()
		})
	}
	s.demandSideModel("after the trackers have restarted", s.replaceSideModel(1500, false))
}

// demandSideModel waits until every node has heard of the side model's last change. Then only its reply is right.
func (s *swarm) demandSideModel(when string, side *fullCopy) {
	s.awaitCatalog(when)
	for _, m := range s.chatters {
		m.take(whichModel(), side, m.api.ask)
	}
}

func (s *swarm) awaitCatalog(when string) {
	newest, err := s.seed.listing()
	s.must(err)
	s.await(survives, "every node has the newest catalogue "+when, catchUp+2*s.slack, func() bool {
		return !slices.ContainsFunc(s.nodes(), func(m *machine) bool {
			version, _ := m.api.metric(s.life, catalogMetric)
			return m.misbehaviour == "" && version < newest.Catalog
		})
	})
}
