//go:build linux

package main

import (
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// These faults are too long or too wide to be drawn at random, so each has a trial of its own.
const (
	vanish     = "files vanish while running"
	longOutage = "away for over a minute"
	quit       = "kestrel leave"
	slowRepair = "killed among slow links"
	oldBackup  = "an old backup restored"
)

// fileCheckTime is how long a donor may take to notice that a file has gone or been written to.
const fileCheckTime = 20 * time.Second

// demand records whether something that may take no time is so.
func (s *swarm) demand(p promise, what string, holds bool) {
	if s.life.Err() == nil {
		s.record.add(event{Node: "the swarm", Wait: &wait{Promise: p, Until: what, Met: holds}})
	}
}

// awaitRepair waits until every slice is on three disks, and the tracker that donors follow counts just what is there.
func (s *swarm) awaitRepair(after string, bound time.Duration) {
	if !s.await(copies, "every slice is on three disks after "+after, bound, s.atFloor) {
		s.logShortSlices()
	}
	s.awaitTrueCount(0, "the tracker counts only true copies after "+after, defaultPatience+s.slack)
}

// tryVanishingFiles takes the seed's file away, and then every copy but one of some slices, all from under running nodes.
func (s *swarm) tryVanishingFiles() {
	s.seed.duringFault(vanish, func() {
		s.must(os.Rename(s.seedFile, s.seedFile+".away"))
		s.setFileAway(s.seedFile, true)
		rng := s.rng("vanish", "")
		for _, i := range rng.Perm(len(s.main.slices))[:20] {
			name := s.main.slices[i]
			holders := s.honestHolders(name)
			rng.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
			for _, m := range holders[min(1, len(holders)):] {
				s.must(m.spoil(name, rng))
			}
		}
		s.awaitRepair("files vanished and rotted", fileCheckTime+noticeDeath+s.slack)
		s.setFileAway(s.seedFile, false)
		s.must(os.Rename(s.seedFile+".away", s.seedFile))
	})
}

func (s *swarm) honestHolders(slice string) []*machine {
	s.look()
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.donors), func(m *machine) bool { return !onHonestDisk(m, s.census.holdings[m], slice) })
}

// spoil either deletes a finished slice or changes a bit of its weights. The node may just have deleted it.
func (d *drive) spoil(slice string, rng *rand.Rand) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tamperings++
	path := filepath.Join(d.nodeDir, "slices", slice)
	data, err := os.ReadFile(path)
	if err != nil || rng.IntN(2) == 0 {
		return os.RemoveAll(path)
	}
	data[len(data)/2] ^= 1
	d.rotten[digest(data)] = true
	return overwrite(path, data)
}

// tryLongOutages has nodes of every role stay away for longer than a chat waits, all at once. The frozen chatter is in
// the middle of its turns, which must not fail. The one that is cut off has its user wait, and must answer afterwards.
func (s *swarm) tryLongOutages() {
	frozen := []*machine{s.donors[2], s.chatters[2], s.seed}
	unplugged := []*machine{s.donors[3], s.chatters[3], s.trackers[0]}
	away := func(m *machine, last func()) {
		if slices.Contains(frozen, m) {
			m.freeze(last)
			return
		}
		m.chatting.Lock()
		defer m.chatting.Unlock()
		m.unplug(last, "deaf", "mute")
	}
	together(slices.Concat(frozen, unplugged), longOutage, away, func() { sleep(s.life, outageTime(defaultPatience)) })
	s.awaitRepair("long outages", catchUp+noticeDeath+s.slack)
}

// tryLeavingWithoutTheSeed has three donors leave at once, which could take every copy of a slice, and then others lower their caps.
func (s *swarm) tryLeavingWithoutTheSeed() {
	leavers := s.donors[s.donorCount-copyFloor : s.donorCount]
	if s.trustNobody && s.needsDiscard(leavers) {
		s.discard()
	}
	s.seed.duringFault(kill, func() {
		s.seed.stop(syscall.SIGKILL)
		s.setSeedAway(true)
		s.leaveAndReturn(leavers)
		seedReturns := sync.OnceFunc(func() {
			s.setSeedAway(false)
			s.seed.start()
		})
		s.lowerCaps(func() {
			if s.trustNobody { // The donors have no anchor, so they must keep everything until the seed is back, and then finish unasked.
				sleep(s.life, proofLife+s.slack)
				seedReturns()
			}
		}, func() {})
		seedReturns()
	})
}

// tryLeavingBesideTheSeed is that trial in a default swarm whose operator does nothing to help.
func (s *swarm) tryLeavingBesideTheSeed() {
	s.leaveAndReturn(s.donors[s.donorCount-copyFloor : s.donorCount])
	s.lowerCaps(func() {}, func() {})
}

func (s *swarm) leaveAndReturn(leavers []*machine) {
	s.setShrinking(leavers, true)
	together(leavers, quit, (*machine).quit, func() {
		s.demand(copies, "every slice is on three disks when three donors have left", s.atFloor())
		s.awaitRepair("they left", noticeDeath+s.slack)
	})
	s.setShrinking(leavers, false)
	s.awaitRepair("they came back", noticeDeath+s.slack)
}

// hasOnlyUnprovableCopies reports whether a leaver has kept some slices, and none that a published file still has.
func (m *machine) hasOnlyUnprovableCopies() bool {
	s := m.swarm
	kept, _, _ := m.survey()
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	return len(kept) > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(kept)), s.onOrigin)
}

// hasOnlyLastRetiredCopies reports whether each slice on a leaver's disk is of the side model, is on no honest donor
// that stays, and is among those that `leave` said it was keeping until a discard.
func (m *machine) hasOnlyLastRetiredCopies(said string) bool {
	s := m.swarm
	retired := 0
	for _, match := range regexp.MustCompile(`Kept (\d+) slices .* kept until the operator runs`).FindAllStringSubmatch(said, -1) {
		n, _ := strconv.Atoi(match[1])
		retired += n
	}
	kept, _, _ := m.survey()
	for _, d := range s.donors[:s.donorCount-copyFloor] {
		theirs, _, _ := d.survey()
		for name, digest := range kept {
			if slices.Contains(s.lasting, name) || (d.misbehaviour == "" && theirs[name] == digest) {
				log.Printf("%s has kept slice %s needlessly; %s has it: %v", m.name, name, d.name, theirs[name] == digest)
				return false
			}
		}
	}
	files := len(listSlices(filepath.Join(m.nodeDir, "slices"))) // These include any that have rotted.
	log.Printf("%s has %d slices, and calls %d retired", m.name, files, retired)
	return retired > 0 && retired == files
}

// quit runs `kestrel leave`, and donates again once last has returned. The command must empty the disk, but for the
// last copies of the side model's retired versions, which get no new ones. But where no donor is trusted, the seed's absence leaves
// it no anchor. It must then hand its copies on, keep them, and say how to free the disk.
func (m *machine) quit(last func()) {
	s := m.swarm
	m.process.exitExpected.Store(true)
	if _, err := m.run(s.life, "leave"); err != nil {
		log.Printf("%s: %v", m.name, err)
		switch {
		case s.keepSeed:
			s.demand(survives, m.name+" has kept only what no anchor can prove", m.hasOnlyUnprovableCopies())
		case s.trustNobody:
			s.demand(survives, m.name+" says why it has kept its copies, and what frees the disk",
				strings.Contains(err.Error(), "the swarm's seed") && strings.Contains(err.Error(), "leave --force"))
		default:
			s.demand(survives, m.name+" has kept only the last copies of retired versions", m.hasOnlyLastRetiredCopies(err.Error()))
		}
		s.setForced(m, true)
		m.order("leave", "--force")
		s.setForced(m, false)
	}
	m.stop(syscall.SIGKILL)
	s.demand(survives, m.name+" has its disk back", m.heldBytes() == 0)
	last()
	m.start()
}

// tryRepairOnSlowLinks kills two donors while every donor's link is slow and chats use it, and holds repair to its bound.
func (s *swarm) tryRepairOnSlowLinks() {
	const (
		uplinkBytesPerS = 250_000
		// repairShare is how much of a busy uplink repair gets.
		repairShare = 0.25
	)
	victims := s.donors[4:6]
	for _, m := range s.donors {
		s.must(m.limitLink(fmt.Sprintf("rate %dbps burst 16kb", uplinkBytesPerS)))
	}
	die := func(m *machine, last func()) {
		m.unplug(func() {
			m.stop(syscall.SIGKILL)
			s.census.update(m, func(h *holding) { h.dead = true })
			last()
		}, "mute")
		m.start()
		s.census.update(m, func(h *holding) { h.dead = false })
	}
	together(victims, slowRepair, die, func() {
		sending := seconds(float64(s.mostOwedBytes()) / (repairShare * uplinkBytesPerS))
		s.awaitRepair("two donors died among slow links", noticeDeath+sending+s.slack)
	})
	for _, m := range s.donors {
		s.must(m.unlimitLink())
	}
}

// mostOwedBytes returns the most that any donor would have to send, if it alone repaired every short slice that it holds.
func (s *swarm) mostOwedBytes() (most int) {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	owed := map[*machine]int{}
	for _, name := range s.lasting {
		has := func(m *machine, h *holding) bool { return onDisk(m, h, name) }
		missing := max(0, copyFloor-s.holders(has))
		for _, m := range s.donors {
			if has(m, s.census.holdings[m]) {
				owed[m] += missing * weightBytes(name)
				most = max(most, owed[m])
			}
		}
	}
	return most
}

// tryOldBackup restores the operator's folder from before the side model's last change, and then does as the guide says.
// The change must outlive that, and the operator must be able to go on.
func (s *swarm) tryOldBackup() {
	folder := filepath.Join(s.seed.dir, "operator")
	backup := filepath.Join(s.dir, "disks", "backup")
	s.must(os.CopyFS(backup, os.DirFS(folder)))
	side := s.replaceSideModel(1600, false)
	published := s.census.listedSide.source
	s.demandSideModel("before a restore", side)

	s.seed.duringFault(oldBackup, func() {
		s.seed.stop(syscall.SIGKILL)
		s.must(os.RemoveAll(folder))
		s.must(os.CopyFS(folder, os.DirFS(backup)))
		s.seed.start()
		_, err := s.seed.run(s.life, "withdraw", sideModel)
		s.demand(survives, "a restored folder refuses to sign", err != nil && strings.Contains(err.Error(), "kestrel catch-up"))
		s.operate("catch-up")
		s.publish(sideModel, published)
		s.seed.stop(syscall.SIGTERM)
		s.seed.start()
	})
	s.demandSideModel("after a restore", side)
	s.demandSideModel("after the next change", s.replaceSideModel(1601, false))
}

// tryStoppedReplies has every chatter's user hang up early, again and again, beside its other turns.
// What did come must be right, and so must the whole reply when it is asked for again.
func (s *swarm) tryStoppedReplies() {
	var users sync.WaitGroup
	for _, m := range s.chatters {
		users.Go(func() {
			rng := s.rng("stops", m.name)
			for range 10 {
				whole := m.model.draw(rng)
				stopped := *whole
				stopped.Stream = true
				stopped.StoppedAfter = between(rng, time.Millisecond, 300*time.Millisecond)
				m.take(&stopped, m.model.full, m.api.ask)
				m.take(whole, m.model.full, m.api.ask)
			}
		})
	}
	users.Wait()
}

// tryLongManifest has the user chat with a model of 15,000 slices, over a link on which its manifest takes half a minute.
func (w *secondSwarm) tryLongManifest() {
	const longModel = "long"
	s := w.swarm
	full := &fullCopy{program: s.kestrel, file: filepath.Join(s.dir, "disks", "long.gguf")}
	w.server.order("generate", full.file, "--layers", "2", "--experts", "7500", "--slice", "1000", "--dense", strconv.Itoa(denseBytes))
	w.server.order("publish", full.file, "--name", longModel)
	w.awaitCatalog()
	s.must(w.user.limitLink("rate 160kbit burst 16kb"))
	w.user.take(&turn{Model: longModel, Prompt: "hello", Tokens: 2}, full, w.askFor(longModel))
	s.must(w.user.unlimitLink())
}

// repeatEverything has the user, who has no limit on the cache, repeat every turn of the storm with nobody in reach.
func (w *secondSwarm) repeatEverything() {
	s := w.swarm
	w.user.unplug(func() {
		for _, t := range w.answered {
			w.user.take(t.repeated(), s.main.full, w.askIn(s.invite))
		}
	}, "deaf", "mute")
}
