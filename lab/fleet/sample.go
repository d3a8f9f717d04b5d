//go:build linux

package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// sample notes the machine's state, and reports whether any of its turns is still to end.
func (m *machine) sample(atS float64) (busy bool) {
	s := sample{AtS: atS, Packets: m.carrier.packets.Load(), Late: m.carrier.late.Load(), Lost: m.carrier.lost.Load(), Groups: map[string]*groupSample{}}
	s.BusyS, s.DiskWaitS = coreTimes()
	s.UsedBytes = usedBytes()
	trackers := len(withRole(m.plan, scenario.Tracker))
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, h := range m.hosts {
		busy = busy || h.hasTurnsLeft()
		name := h.Group
		if isServer(h.Node) {
			name = h.Name()
		}
		if s.Groups[name] == nil {
			s.Groups[name] = new(groupSample)
		}
		s.Groups[name].add(h, trackers)
		if h.Role == scenario.Donor {
			h.Received = append(h.Received, h.Total.ReceivedBytes)
		}
	}
	m.record.Samples = append(m.record.Samples, s)
	if n := len(m.record.Samples); n > 1 {
		log.Print(s.describe(m.record.Samples[n-2]))
	}
	return busy
}

func (g *groupSample) add(h *host, trackers int) {
	g.SentBytes += h.Total.SentBytes
	g.ReceivedBytes += h.Total.ReceivedBytes
	g.Dials += h.Total.Dials
	g.CPU += h.CPU
	p := h.process
	if p == nil {
		return
	}
	g.Up++
	if h.isChatting() {
		g.Chatting++
	}
	if p.gauges.Trackers >= trackers {
		g.Connected++
	}
	g.Neighbours += p.gauges.Neighbours
	g.Peers += p.gauges.Peers
	g.MinCopies += p.gauges.MinCopies
	g.CaughtUp = p.gauges.CaughtUp

	// The process may just have exited, and then counts for nothing.
	pid := p.cmd.Process.Pid
	var cpu unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|2, &cpu) // That is the name of its clock, as clock_getcpuclockid makes it.
	g.CPU += time.Duration(cpu.Nano())
	var size, resident, shared int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
	held := (resident - shared) * int64(os.Getpagesize())
	g.HeldBytes += held
	h.PeakHeldBytes = max(h.PeakHeldBytes, held)
}

// describe says in one line what has happened since an earlier sample, of one machine or of all.
func (s sample) describe(before sample) string {
	span := s.AtS - before.AtS
	var line strings.Builder
	fmt.Fprintf(&line, "%.0f s: %.1f cores, %.1f idle for the disk, %.1f GB, %.0f packets/s, %d late, %d bundles lost", s.AtS,
		(s.BusyS-before.BusyS)/span, (s.DiskWaitS-before.DiskWaitS)/span, float64(s.UsedBytes)/1e9,
		float64(s.Packets-before.Packets)/span, s.Late-before.Late, s.Lost-before.Lost)
	for _, name := range slices.Sorted(maps.Keys(s.Groups)) {
		g := s.Groups[name]
		was := before.Groups[name]
		up := max(g.Up, 1)
		fmt.Fprintf(&line, "; %s: %d up, %.2f cores, %d MB each, %.0f dials/s", name, g.Up,
			(g.CPU-was.CPU).Seconds()/span, g.HeldBytes/int64(up)/1e6, float64(g.Dials-was.Dials)/span)
		if g.Peers > 0 {
			fmt.Fprintf(&line, ", %d peers, %d copies, caught up %v", g.Peers, g.MinCopies, g.CaughtUp)
			continue
		}
		fmt.Fprintf(&line, ", %d chatting, %d with all trackers, %d neighbours each, %.0f kB/s out, %.0f in", g.Chatting, g.Connected, g.Neighbours/up,
			float64(g.SentBytes-was.SentBytes)/span/1e3, float64(g.ReceivedBytes-was.ReceivedBytes)/span/1e3)
	}
	return line.String()
}

// coreTimes returns how long the machine's cores have worked, and have been idle for its disk. Linux times idleness
// exactly, but only samples work at its ticks, with which the nodes' timers keep step.
func coreTimes() (busyS, diskWaitS float64) {
	const ticksPerS = 100
	var work, idle, disk float64
	stat, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(stat), "cpu %g %g %g %g %g", &work, &work, &work, &idle, &disk)
	cores := strings.Count(string(stat), "\ncpu")
	return float64(cores)*time.Duration(member.Now()).Seconds() - (idle+disk)/ticksPerS, disk / ticksPerS
}

// usedBytes returns how much of the machine's memory is not available.
func usedBytes() int64 {
	var totalKiB, freeKiB, availableKiB int64
	meminfo, _ := os.ReadFile("/proc/meminfo")
	_, _ = fmt.Sscanf(string(meminfo), "MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %d kB", &totalKiB, &freeKiB, &availableKiB)
	return (totalKiB - availableKiB) * 1024
}

var complaintPattern = regexp.MustCompile(`(?m)^.* level=(?:WARN|ERROR) msg=("[^"]*"|\S+).*$`)

// readLog counts a host's complaints, and keeps the log of a server or of a chatter whose turn failed.
func (m *machine) readLog(h *host) {
	text, _ := os.ReadFile(h.logPath()) // A node that never started has no log.
	for _, match := range complaintPattern.FindAllStringSubmatch(string(text), -1) {
		message := string(h.Role) + " " + match[1]
		if m.record.Complaints[message] == nil {
			m.record.Complaints[message] = &complaint{Example: match[0]}
		}
		m.record.Complaints[message].Count++
	}
	if isServer(h.Node) || slices.ContainsFunc(h.Turns, func(t turnRecord) bool { return t.End != nil && t.End.Error != "" }) {
		m.keepLog(h)
	}
}

// maxKeptLogs bounds what a machine has to hand over after a run that went badly.
const maxKeptLogs = 8

func (m *machine) keepLog(h *host) {
	kept, _ := filepath.Glob(filepath.Join(m.out, "*.log"))
	if text, err := os.ReadFile(h.logPath()); err == nil && len(kept) < maxKeptLogs {
		_ = os.WriteFile(filepath.Join(m.out, h.Name()+".log"), text, 0o644) // The log is still among the nodes' disks.
	}
}
