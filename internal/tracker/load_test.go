//go:build linux

package tracker_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	loadPeers   = flag.Int("peers", 200, "peers in TestLoad")
	loadSlices  = flag.Int("slices", 1000, "slices in TestLoad")
	loadJoins   = flag.Int("joins", 800, "peers that join each second in TestLoad")
	loadLookups = flag.Float64("lookups", 200, "lookups a second in TestLoad, each followed by a report")
	loadFor     = flag.Duration("for", 2*time.Second, "how long TestLoad measures")
)

const (
	partVariable    = "KESTREL_LOAD_PART"
	peersPerProcess = 2500
	trackerCores    = 4
)

// part tells a child process what to be. Parts can also be started by hand, on
// several machines.
type part struct {
	Operator string // the operator's folder
	Dir      string
	Key      ed25519.PrivateKey // makes it the tracker
	Listen   string             // a crowd takes ports from there up, and should keep below those that dials take
	Crowding int                // as in network.Config

	Tracker      wire.Peer
	First, Peers int // its share of the peers
	AllPeers     int
	JoinWithin   time.Duration // above zero
	LookupGap    time.Duration // for each peer
	For          time.Duration
}

func TestMain(m *testing.M) {
	spec := os.Getenv(partVariable)
	if spec == "" {
		os.Exit(m.Run())
	}
	var p part
	check(json.Unmarshal([]byte(spec), &p))
	if p.Key != nil {
		p.beTracker()
	} else {
		p.beCrowd()
	}
}

// check ends a child process, which its parent notices.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// TestLoad drives one real tracker, in a process of its own, with a crowd of
// peers that each have their own key, address and connections. Then it kills the
// tracker, and starts it again with an empty disk. It checks the answers, and
// only reports the times. At the size that Kestrel is planned for:
//
//	go test ./internal/tracker -run TestLoad -v -peers 50000 -joins 400 -slices 100000 -lookups 5400 -for 150s
func TestLoad(t *testing.T) {
	t.Parallel()
	_, key, _ := ed25519.GenerateKey(nil)
	addr, err := loopback.FreeAddr() // which is still free at the restart
	if err != nil {
		t.Fatal(err)
	}
	spec := part{Operator: publishForLoad(t, *loadSlices), Dir: t.TempDir(), Key: key, Listen: addr}
	server := startPart(t, spec, trackerCores)
	server.read(&spec.Tracker)

	var crowds []*child
	for first := 0; first < *loadPeers; first += peersPerProcess {
		crowds = append(crowds, startPart(t, part{
			Operator: spec.Operator, Dir: t.TempDir(), Tracker: spec.Tracker,
			First: first, Peers: min(peersPerProcess, *loadPeers-first), AllPeers: *loadPeers, JoinWithin: joinWithin(),
			LookupGap: time.Duration(float64(*loadPeers) / *loadLookups * float64(time.Second)), For: *loadFor,
		}, 2))
	}
	t.Logf("%d peers had joined and reported after %.1f s", *loadPeers, server.awaitEveryone().Seconds())
	measureLookups(t, server, crowds)
	if n := countDrops(crowds); n > 0 {
		t.Errorf("peers were dropped %d times", n)
	}

	server.kill()
	spec.Dir = t.TempDir()
	server = startPart(t, spec, trackerCores)
	server.read(new(wire.Peer))
	t.Logf("killed and wiped, it had its index back after %.1f s", server.awaitEveryone().Seconds())
	if n := countDrops(crowds); n < *loadPeers {
		t.Errorf("the kill dropped all %d peers, but only %d drops were counted", *loadPeers, n)
	}
}

func joinWithin() time.Duration {
	return time.Duration(*loadPeers) * time.Second / time.Duration(*loadJoins)
}

func countDrops(crowds []*child) (all int) {
	for _, c := range crowds {
		var one int
		fmt.Fprintln(c.in, askDrops)
		c.read(&one)
		all += one
	}
	return all
}

// awaitEveryone returns how long the tracker takes to hear from all the peers.
func (c *child) awaitEveryone() time.Duration {
	limit := time.Minute + 2*joinWithin()
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		var u usage
		c.ask(&u)
		peers, status := 0, u.Status
		for _, census := range status.Peers {
			peers += census.Count
		}
		if peers == *loadPeers && status.Donors == (peers+donorEvery-1)/donorEvery && len(status.Models) > 0 && status.Models[0].LeastCopies >= 2 {
			return time.Since(began)
		}
		if time.Since(began) > limit {
			c.t.Fatalf("after %v the tracker has %d peers, %d suspects and %d MB", limit, peers, status.Suspects, u.PeakBytes/1e6)
		}
	}
}

func measureLookups(t *testing.T, server *child, crowds []*child) {
	var before, after usage
	server.ask(&before)
	for _, c := range crowds {
		fmt.Fprintln(c.in)
	}
	var all tally
	for _, c := range crowds {
		var one tally
		c.read(&one)
		all = tally{append(all.Waits, one.Waits...), all.Failed + one.Failed}
	}
	server.ask(&after)
	if all.Failed > 0 || after.Status.Suspects > 0 {
		t.Errorf("%d lookups found no source, and %d honest peers were suspected", all.Failed, after.Status.Suspects)
	}
	slices.Sort(all.Waits)
	n := len(all.Waits)
	t.Logf("%.0f lookups a second: p50 %v, p99 %v, max %v", float64(n)/loadFor.Seconds(), all.Waits[n/2], all.Waits[n*99/100], all.Waits[n-1])
	t.Logf("the tracker used %.1f cores and at most %d MB, for %v and %d slices", float64(after.CPU-before.CPU)/float64(after.At.Sub(before.At)),
		after.PeakBytes/1e6, after.Status.Peers, after.Status.Models[0].Slices)
}

func publishForLoad(t *testing.T, slices int) (operator string) {
	spec := synth.DefaultSpec()
	spec.Layers, spec.Experts, spec.SliceBytes, spec.DenseBytes = 50, slices/50, 256, 8192
	path, operator := filepath.Join(t.TempDir(), "load.gguf"), t.TempDir()
	err := synth.Generate(path, spec)
	if err != nil {
		t.Fatal(err)
	}
	folder, err := publish.Init(operator, nil, nil)
	if err == nil {
		_, err = folder.Publish(t.Context(), path, publish.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	return operator
}

// child is a process that answers each line on its input with a JSON value, and
// exits when its input ends.
type child struct {
	t    *testing.T
	in   io.Writer
	out  *json.Decoder
	kill func()
}

func startPart(t *testing.T, p part, cores int) *child {
	spec, _ := json.Marshal(p)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), partVariable+"="+string(spec), fmt.Sprint("GOMAXPROCS=", cores))
	cmd.Stderr = os.Stderr
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	kill := func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	t.Cleanup(kill)
	return &child{t, in, json.NewDecoder(out), kill}
}

func (c *child) read(v any) {
	if err := c.out.Decode(v); err != nil {
		c.t.Fatal("a child process has failed: ", err)
	}
}

func (c *child) ask(v any) {
	fmt.Fprintln(c.in)
	c.read(v)
}

func tellParent(v any) { check(json.NewEncoder(os.Stdout).Encode(v)) }

// open returns the operator's model, and a library. A crowd's has the model in
// it; the tracker must get that from them.
func (p part) open() (*publish.Source, *metadata.Store) {
	folder, err := publish.Open(p.Operator)
	check(err)
	snapshot, err := folder.Snapshot()
	check(err)
	invite := snapshot.Catalog.Invite()
	invite.Trackers = []wire.Peer{p.Tracker}
	lib, err := metadata.Open(p.Dir, invite)
	check(err)
	if p.Key != nil {
		return nil, lib
	}
	_, err = lib.Offer(snapshot.Envelope)
	check(err)
	_, err = lib.Add(snapshot.Sources[0].Manifest.Raw())
	check(err)
	return snapshot.Sources[0], lib
}

type usage struct {
	At        time.Time
	CPU       time.Duration
	PeakBytes int64
	Status    wire.Status
}

func (p part) beTracker() {
	_, lib := p.open()
	host, err := network.New(network.Config{Key: p.Key, Role: wire.Tracker, Listen: p.Listen, Crowding: p.Crowding})
	check(err)
	tr := tracker.New(tracker.Config{Host: host, Key: p.Key, Library: lib, NewSwarm: p.Tracker.Addrs == nil, PeersPerNetwork: p.Crowding * tracker.DefaultPeersPerNetwork})
	go tr.Run(context.Background())
	tellParent(host.Self())
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var u syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		tellParent(usage{time.Now(), time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss * 1024, tr.Status()})
	}
}
