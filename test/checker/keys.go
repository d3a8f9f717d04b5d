//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const newKey = "a new signing key"

// rootKey returns where the operator keeps the root key, which is off the server.
func (s *swarm) rootKey() string { return filepath.Join(s.dir, "disks", "root.pem") }

// moveFile moves a small file, even to another file system.
func moveFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(to, data, 0o600), os.Remove(from))
}

// rotateKey replaces the signing key. The swarm keeps its first invite, so a node with an empty disk must find its way from that.
func (s *swarm) rotateKey() {
	began := time.Now()
	s.operate("rotate-key", "--root", s.rootKey())
	s.record.add(event{Node: "the operator", Began: began, Fault: &fault{Kind: newKey, Role: "operator"}})
	s.faults.Add(1)
}

// tryStolenKey has a thief replace the side model with the operator's signing key, and the operator take that back.
// From then on nothing that the thief signs may change a reply, even of a chatter that has forgotten everything.
func (s *swarm) tryStolenKey() {
	ours := s.replaceSideModel(2000, false)
	s.awaitSideModel("every chatter has the operator's model", ours)

	stolen := filepath.Join(s.thief.dir, "operator")
	s.must(os.CopyFS(stolen, os.DirFS(filepath.Join(s.seed.dir, "operator"))))
	forge := func(weights int) *fullCopy {
		return &fullCopy{program: s.kestrel, file: s.generate("forged"+strconv.Itoa(weights)+".gguf", weights, 16)}
	}
	s.thief.start()
	defer s.thief.stop(syscall.SIGKILL)
	theirs := forge(2001)
	s.side.add(theirs)
	s.relist(s.thief, theirs, publishArgs(sideModel, theirs.file)...)
	s.awaitSideModel("every chatter has the thief's model", theirs) // The rest of the trial proves nothing unless the theft has worked.

	s.relist(s.seed, ours, "rotate-key", "--stolen", "--root", s.rootKey())
	s.awaitSideModel("every chatter has the operator's model again", ours)
	s.disownOrigins()
	for weights := 2002; weights < 2006; weights++ {
		s.thief.run(s.life, publishArgs(sideModel, forge(weights).file)...) //nolint:errcheck // the thief may well be refused
	}
	forgetful := s.chatters[len(s.chatters)-1]
	forgetful.duringFault(emptyDisk, func() {
		forgetful.stop(syscall.SIGKILL)
		s.must(forgetful.wipe(false))
		forgetful.start()
	})
	for _, m := range s.chatters {
		m.chatting.Lock()
		m.take(whichModel(), ours, m.api.ask)
		m.chatting.Unlock()
	}
}

// awaitSideModel asks every chatter until it answers as one version does. The turns meanwhile are judged like any others.
func (s *swarm) awaitSideModel(what string, version *fullCopy) {
	want := whichModel()
	s.must(version.answer(s.life, want))
	behind := slices.Clone(s.chatters)
	s.await(survives, what, defaultPatience+s.slack, func() bool {
		behind = slices.DeleteFunc(behind, func(m *machine) bool {
			m.chatting.Lock()
			defer m.chatting.Unlock()
			t := whichModel()
			m.takeSide(t)
			return t.Reply == want.Reference
		})
		return len(behind) == 0
	})
}

func whichModel() *turn { return &turn{Model: sideModel, Prompt: "which model is this", Tokens: 2} }
