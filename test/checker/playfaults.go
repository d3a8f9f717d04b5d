//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/lab/machines/part"
)

// powerCut is how the record names a power cut on a separate machine.
const powerCut = string(part.PowerCut)

// settleTime is how long a slice must have had its final name for a power cut to be blamed for its loss.
// A node syncs the name just after it gives it, and reports the slice only then.
const settleTime = time.Second

// runFault waits for a fault's time, causes it, and undoes it when it has lasted long enough.
func (p *player) runFault(ctx context.Context, f part.Fault) {
	if !sleep(ctx, time.Until(p.at(f.AtS))) {
		return
	}
	if forGood := f.AtS+f.ForS >= p.EndS; forGood && f.Kind == part.PowerCut {
		// A chatter that is behind finishes first. Otherwise the slowest turns would go missing from the excess.
		select {
		case <-p.answered:
		case <-ctx.Done():
			return
		}
	}
	began := time.Now()
	last := func() bool { return sleep(ctx, time.Until(p.at(f.AtS+f.ForS))) }
	p.note("%s", f.Kind)
	switch f.Kind {
	case part.PowerCut:
		p.power.Lock()
		p.must(p.cutPower())
		if last() {
			p.must(errors.Join(p.nft("delete table ip off"), p.start()))
		}
		p.power.Unlock()
	case part.Deaf, part.Mute:
		table := fmt.Sprintf("table ip cut%.0f", 1000*f.AtS)
		p.must(p.partition(table, f))
		last()
		p.must(p.nft("delete " + table))
	case part.FullDisk:
		p.must(p.disk.fill())
		last()
		p.must(p.disk.free())
	case part.WrongClock:
		p.must(shiftClock(seconds(f.ShiftS)))
		last()
		p.must(shiftClock(-seconds(f.ShiftS)))
	}
	p.note("over: %s", f.Kind)
	p.record.add(event{Node: p.Name, Began: began, Fault: &fault{Kind: string(f.Kind), Role: p.Role}})
}

// cutPower silences the machine and kills its node. It records which slices the node had finished, and what the disk holds afterwards.
func (p *player) cutPower() error {
	folder := filepath.Join(p.disk.dir, p.Role, "slices")
	finished := listSlices(folder)
	time.Sleep(settleTime)
	if err := p.nft("table ip off { chain forward { type filter hook forward priority 0; drop; }; }"); err != nil {
		return err
	}
	p.process.exitExpected.Store(true)
	p.process.Process.Signal(syscall.SIGKILL) //nolint:errcheck // An earlier exit has been recorded.
	<-p.process.exited
	p.process = nil

	remaining := listSlices(folder)
	maps.DeleteFunc(finished, func(name, _ string) bool {
		_, kept := remaining[name]
		return !kept // The node itself has deleted this slice.
	})
	if err := p.disk.losePower(); err != nil {
		return err
	}
	p.record.add(event{Node: p.Name, Disk: &disk{Slices: finished, Listed: true}})
	p.record.add(event{Node: p.Name, Disk: &disk{Slices: readSlices(folder)}})
	return nil
}

// partition has the router drop one direction of the traffic with the other side.
func (p *player) partition(table string, f part.Fault) error {
	var sameSide []string
	for _, host := range f.SameSide {
		addr, err := net.ResolveIPAddr("ip4", host)
		if err != nil {
			return err
		}
		sameSide = append(sameSide, addr.String())
	}
	match := "iifname wan ip saddr"
	if f.Kind == part.Mute {
		match = "oifname wan ip daddr"
	}
	const rule = "%s { chain forward { type filter hook forward priority 0; %s != { %s } drop; }; }"
	return p.nft(fmt.Sprintf(rule, table, match, strings.Join(sameSide, ", ")))
}

func (p *player) nft(script string) error {
	return runTool("ip", "netns", "exec", p.router, "nft", script)
}

func shiftClock(by time.Duration) error {
	shifted := syscall.NsecToTimeval(time.Now().Add(by).UnixNano())
	return syscall.Settimeofday(&shifted)
}

// runTool runs a program of the system's. Its error has what the program said.
func runTool(name string, args ...string) error {
	cmd := exec.Command(name, args...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, out)
	}
	return nil
}
