//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const realModel = "real"

// A model lasts through the storm, and has chatters of its own.
type model struct {
	name              string
	full              *fullCopy
	bytes, cacheBytes int
	chatterCount      int
	draw              func(*rand.Rand) *turn

	// slices lists the file names of the model's slices. The main model's are in its manifest's order.
	slices []string
}

// chooseModels describes the synthetic model and, if there is one, the model that llama.cpp runs.
func (s *swarm) chooseModels() error {
	s.main = &model{
		name: mainModel, full: &fullCopy{program: s.kestrel},
		bytes: modelBytes, cacheBytes: cacheBytes, chatterCount: s.chatterCount, draw: drawMainTurn,
	}
	if s.realFile == "" {
		return nil
	}
	info, err := os.Stat(s.realFile)
	if err != nil {
		return err
	}
	s.real = &model{
		name: realModel, full: &fullCopy{program: s.kestrel, file: s.realFile},
		bytes: int(info.Size()), cacheBytes: int(info.Size()) / 2, chatterCount: s.chatterCount / 5, draw: drawRealTurn,
	}
	return nil
}

func (s *swarm) models() []*model {
	if s.real == nil {
		return []*model{s.main}
	}
	return []*model{s.main, s.real}
}

// drawMainTurn picks one of 2,000 requests: enough that a chatter seldom has its slices, and few enough that references are reused.
func drawMainTurn(rng *rand.Rand) *turn {
	n := rng.IntN(2000)
	return &turn{Model: mainModel, Prompt: fmt.Sprint("kestrel", n), Tokens: 2 + n%3, Stream: rng.IntN(2) == 0}
}

// drawRealTurn picks a request that uses random sampling, since a tiny trained model has only a few greedy replies.
func drawRealTurn(rng *rand.Rand) *turn {
	n := rng.IntN(300)
	return &turn{Model: realModel, Prompt: fmt.Sprint(n), Tokens: 8, Seed: 1 + n, Temperature: 1, Stream: rng.IntN(2) == 0}
}

// learn imports a model from its own file, and so finds what its slices must hold.
func (s *swarm) learn(m *model) {
	importer := s.watchers[0]
	s.await(exact, "the "+m.name+" model is published", hang, func() bool {
		_, err := importer.run(s.life, "import", "--copy", m.name, m.full.file)
		return err == nil
	})
	for name, digest := range readSlices(filepath.Join(importer.nodeDir, "slices")) {
		if s.genuine[name] == "" { // The folder also holds the slices of a model imported earlier.
			s.genuine[name] = digest
			m.slices = append(m.slices, name)
		}
	}
	if m == s.main && len(m.slices) != modelBytes/sliceBytes {
		s.abort(fmt.Errorf("importing the model gave %d slices, which is not the number that it was generated with", len(m.slices)))
	}
	if m == s.main {
		s.must(sortAsInManifest(m.slices, importer.nodeDir))
	}
}

// sortAsInManifest sorts the names of a model's slices by their numbers. A manifest ends with its slices' hashes, in that order.
func sortAsInManifest(names []string, nodeDir string) error {
	paths, err := filepath.Glob(filepath.Join(nodeDir, "swarms", "*", "library", "*.manifest"))
	for _, path := range paths {
		manifest, err := os.ReadFile(path)
		if err == nil && !slices.ContainsFunc(names, func(name string) bool { return placeInManifest(manifest, name) < 0 }) {
			slices.SortFunc(names, func(a, b string) int { return placeInManifest(manifest, a) - placeInManifest(manifest, b) })
			return nil
		}
	}
	return cmp.Or(err, errors.New("no manifest lists the main model's slices"))
}
