//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The kinds of part.
const (
	kindNode    = "node"
	kindProgram = "program"
	kindCall    = "call"
	kindRival   = "rival"
	kindFar     = "far end"
)

// A part is what one process of a trial does.
type part struct {
	Kind       string
	Machine    int
	Addr       netip.AddrPort // where it listens, or for a call or a rival, where the far end does
	Begin, End time.Time

	// These are for a node.
	Role    wire.Role
	Tracker wire.Peer
	Sources []wire.Peer
	Bytes   int // to fetch; zero for no end
	Bursty  bool

	// These are for the program.
	Program, Invite, Data string
	Pulls                 string // a model, or none
}

// A record is what a part saw between Begin and End.
type record struct {
	Received []int       // bytes, in each second
	LastS    float64     // when the last of them came
	CPUS     float64     // seconds of CPU
	AddedMs  [][]float64 // of a call: each packet's round trip less the idle one, by second
	Sent     int         // of a call: packets
}

// A recorder fills a record. It is safe for concurrent use.
type recorder struct {
	begin time.Time
	pid   atomic.Int64 // of the process whose CPU counts

	mu sync.Mutex
	record
}

// at calls change with the index of the second that t is in, if that is being measured.
func (r *recorder) at(t time.Time, change func(second int)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if second := int(t.Sub(r.begin).Seconds()); t.After(r.begin) && second < len(r.Received) {
		change(second)
	}
}

func (r *recorder) received(bytes int) {
	r.at(time.Now(), func(second int) {
		r.Received[second] += bytes
		r.LastS = time.Since(r.begin).Seconds()
	})
}

// act plays a part, and prints its record.
func act(script string) error {
	var p part
	if err := json.Unmarshal([]byte(script), &p); err != nil {
		return err
	}
	seconds := int(p.End.Sub(p.Begin).Seconds())
	r := &recorder{begin: p.Begin, record: record{Received: make([]int, seconds), AddedMs: make([][]float64, seconds)}}
	r.pid.Store(int64(os.Getpid()))
	play := map[string]func(context.Context, part, *recorder) error{
		kindNode: playNode, kindProgram: playProgram, kindCall: playCall, kindRival: playRival, kindFar: playFar,
	}[p.Kind]

	// The last of the call's packets need a moment to come back.
	ctx, cancel := context.WithDeadline(context.Background(), p.End.Add(time.Second))
	defer cancel()
	failed := make(chan error, 1)
	go func() {
		if err := play(ctx, p, r); err != nil && time.Now().Before(p.End) {
			failed <- err
		}
	}()
	time.Sleep(time.Until(p.Begin))
	before := cpuS(r.pid.Load())
	time.Sleep(time.Until(p.End))
	used := cpuS(r.pid.Load()) - before
	select {
	case err := <-failed:
		return fmt.Errorf("%s: %w", p.Kind, err)
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.CPUS = used
	return json.NewEncoder(os.Stdout).Encode(r.record)
}

// cpuS returns the seconds of CPU that a process has used, or zero if it has ended.
func cpuS(pid int64) (seconds float64) {
	const userField, ticksPerS = 13, 100
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat)); len(fields) > userField+1 {
		for _, field := range fields[userField : userField+2] { // user and system
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerS
		}
	}
	return seconds
}
