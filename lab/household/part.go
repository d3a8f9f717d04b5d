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

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are the kinds of process that take part in a trial.
const (
	kindNode    = "node"
	kindProgram = "program"
	kindCall    = "call"
	kindRival   = "rival"
	kindFar     = "far end"
)

// A part is what one process of a trial does.
type part struct {
	Kind    string
	Machine int
	// Addr is where the process listens. For a call or a competing upload, it is where the far end listens.
	Addr       netip.AddrPort
	Begin, End time.Time

	// These fields are set if the process is a bare node.
	Role    wire.Role
	Tracker wire.Peer
	Sources []wire.Peer
	// Idle lists peers that the node connects to, and asks for nothing.
	Idle []wire.Peer
	// Bytes is how much the node is to download. Zero means that it downloads until the trial ends.
	Bytes  int
	Bursty bool

	// These fields are set if the process runs the real program.
	Program, Invite, Data string
	// Pulls names the model that the program downloads. It is empty if the program only uploads.
	Pulls string
}

// A record is what a part saw between Begin and End.
type record struct {
	// Received holds the bytes that arrived in each second.
	Received []int
	// LastS is when the last byte arrived, in seconds from the start.
	LastS float64
	// CPUS is how many seconds of CPU the process used.
	CPUS float64
	// AddedMs holds, for each second of a call, how much longer each packet's round trip took than on an idle link.
	AddedMs [][]float64
	// Sent is how many packets a call has sent.
	Sent int
	// Rates holds the rates of a bare node's governor at each multiple of sampleEvery, from when weights began to move.
	Rates []network.Rates
}

// A recorder fills a record. It is safe for concurrent use.
type recorder struct {
	begin time.Time
	// pid identifies the process whose CPU time is measured.
	pid atomic.Int64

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
		for _, field := range fields[userField : userField+2] { // These fields are the user time and the system time.
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerS
		}
	}
	return seconds
}
