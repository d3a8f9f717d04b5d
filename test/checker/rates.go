//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// rateMargin is how far over its cap a rate may be. The guide to donating allows a few percent for headers.
	rateMargin = 1.1
	// burstTime is how much of its cap a node may use at once, beyond its rate.
	burstTime = time.Second
	// idleBytesPerS is what a machine may send while its node is paused: the kernel still refuses those who dial it.
	idleBytesPerS = 2000
)

// A direction names one of a network device's counters, by its column in /proc/net/dev.
type direction int

const (
	received direction = 0
	sent     direction = 8
)

// wireBytes returns how much has passed through the machine's network device, headers included.
func (m *machine) wireBytes(way direction) (count int64) {
	m.swarm.must(m.host.Do(func() error {
		devices, err := os.ReadFile("/proc/thread-self/net/dev")
		if err != nil {
			return err
		}
		_, counters, _ := strings.Cut(string(devices), "eth0:")
		count, err = strconv.ParseInt(strings.Fields(counters)[way], 10, 64)
		return err
	}))
	return count
}

// meter records how much passes through the machine's device while f runs, beside the cap that is in force.
func (m *machine) meter(r rate, way direction, f func()) {
	began := time.Now()
	before := m.wireBytes(way)
	f()
	r.Bytes = m.wireBytes(way) - before
	if m.swarm.life.Err() == nil {
		m.swarm.record.add(event{Node: m.name, Began: began, Rate: &r})
	}
}

// tryRateCaps caps the download of a chatter that many peers serve, and pauses a donor that many chatters use.
func (s *swarm) tryRateCaps() {
	const (
		capBytesPerS = 50_000
		// drainTime lets what was asked for before a change arrive.
		drainTime = 3 * time.Second
	)
	watch := func() { sleep(s.life, 10*time.Second) }
	taker := s.chatters[0]
	taker.duringFault(throttle, func() {
		taker.order("config", "max-download", fmt.Sprint(capBytesPerS, "B/s"))
		sleep(s.life, drainTime)
		taker.meter(rate{Of: "a chatter's download from its peers", CapBytesPerS: capBytesPerS}, received, watch)
		taker.order("config", "--unset", "max-download")
	})
	giver := s.donors[0]
	giver.duringFault(suspend, func() {
		giver.order("pause")
		sleep(s.life, drainTime)
		giver.meter(rate{Of: "a paused donor's upload", CapBytesPerS: idleBytesPerS, Idle: true}, sent, watch)
		giver.order("resume")
	})
}

// tryRateCaps has the user fetch a model of 25 MB that only the seed has: once under a cap of its own, and once under the seed's.
func (w *secondSwarm) tryRateCaps() {
	const (
		bulkModel    = "bulk"
		capBytesPerS = 2_500_000
	)
	s := w.swarm
	limit := fmt.Sprint(capBytesPerS, "B/s")
	full := &fullCopy{program: s.kestrel, file: filepath.Join(s.dir, "disks", "bulk.gguf")}
	w.server.order("generate", full.file, "--layers", "4", "--experts", "4", "--hot-share", "0", "--slice", "1500kB")
	w.server.order("publish", full.file, "--name", bulkModel)
	chat := func(metered *machine, what string, way direction, flags ...string) {
		w.user.take(&turn{Model: bulkModel, Prompt: "all of it", Tokens: 30}, full, func(ctx context.Context, t *turn) {
			metered.meter(rate{Of: what, CapBytesPerS: capBytesPerS}, way, func() { w.user.chatByCommand(ctx, t, bulkModel, flags...) })
		})
		w.user.order("rm", bulkModel)
	}
	w.awaitCatalog()
	chat(w.user, "a chatter's download from a seed", received, "--max-download", limit)
	w.server.stop(syscall.SIGTERM)
	w.server.start("--max-upload", limit)
	chat(w.server, "a seed's upload", sent)
}

// rate checks that a cap held. A node that wanted more must have used a third of the cap, or the cap was not what held it back.
func (v *verdict) rate(e event) {
	r := e.Rate
	share := float64(r.Bytes) / (r.CapBytesPerS * e.took().Seconds())
	v.counts["rates measured"]++
	v.notes = append(v.notes, fmt.Sprintf("%s was %.0f%% of its cap, for %.0f s", r.Of, 100*share, e.took().Seconds()))
	switch {
	case share > rateMargin+burstTime.Seconds()/e.took().Seconds():
		v.breaks(caps, e, "%s was %.0f%% of its cap", r.Of, 100*share)
	case share < 1.0/3 && !r.Idle:
		v.lacks("%s never came near its cap", r.Of)
	}
}
