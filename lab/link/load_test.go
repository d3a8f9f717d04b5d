//go:build linux

package link

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

var (
	loadNodes  = flag.Int("nodes", 3000, "processes in BenchmarkLoad")
	loadChunks = flag.Int("chunks", 1, "chunks in each of its frames")
)

const (
	loadEnv     = "LINK_LOAD_NODE"
	loadSources = 30 // of each chatter
	chunkBytes  = 262
)

func TestMain(m *testing.M) {
	var dir string
	var port, id, nodes, chunks int
	if _, err := fmt.Sscan(os.Getenv(loadEnv), &dir, &port, &id, &nodes, &chunks); err == nil {
		loadNode(dir, uint16(port), id, nodes, chunks)
		return
	}
	m.Run()
}

// startLoad starts a process for each node, and sets them going.
func startLoad(tb testing.TB, nodes []plan.Node, chunksPerFrame int) (n *Net, pids []int) {
	memory := must(os.MkdirTemp("/dev/shm", "links"))
	dir := filepath.Join(memory, "links")
	port := netip.MustParseAddrPort(must(loopback.FreeAddr())).Port()
	n = must(Create(dir, testPlan(testScale, nodes...)))
	tb.Cleanup(func() { n.Close(); os.Remove(memory) })
	var inputs []io.Writer
	var outputs []io.Reader
	for id := range nodes {
		n.Start(id)
		cmd := exec.CommandContext(tb.Context(), os.Args[0])
		cmd.Env = []string{"GOMAXPROCS=1", fmt.Sprintf("%s=%s %d %d %d %d", loadEnv, dir, port, id, len(nodes), chunksPerFrame)}
		inputs = append(inputs, must(cmd.StdinPipe()))
		outputs = append(outputs, must(cmd.StdoutPipe()))
		if err := cmd.Start(); err != nil {
			tb.Fatal(err)
		}
		tb.Cleanup(func() { cmd.Wait() })
		pids = append(pids, cmd.Process.Pid)
	}
	for _, output := range outputs {
		must(output.Read(make([]byte, 1)))
	}
	n.StartClock()
	for _, input := range inputs {
		fmt.Fprintln(input)
	}
	return n, pids
}

// The links are not even told of these faults, so nothing can be tidied up for them.
func TestStoppedProcessesHoldNobodyUp(t *testing.T) {
	t.Parallel()
	n, pids := startLoad(t, homes(10), 1)
	progresses := func(id int) {
		t.Helper()
		goal := n.Counts(id).WeightsReceived + 20*chunkBytes
		for end := time.Now().Add(patience); n.Counts(id).WeightsReceived < goal; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("node %d has stopped receiving", id)
			}
		}
	}
	for _, victim := range pids[2:6] {
		progresses(0)
		syscall.Kill(pids[0], syscall.SIGSTOP)
		syscall.Kill(victim, syscall.SIGKILL)
		progresses(1)
		syscall.Kill(pids[0], syscall.SIGCONT)
	}
	progresses(0)
}

// BenchmarkLoad measures what a frame costs in a swarm of real processes that do
// nothing else. A fifth of them fetch, and answer each frame with a request.
//
//	go test ./lab/link -run - -bench Load -benchtime 20x
func BenchmarkLoad(b *testing.B) {
	nodes := homes(*loadNodes)
	n, pids := startLoad(b, nodes, *loadChunks)
	pids = append([]int{os.Getpid()}, pids...)
	time.Sleep(10 * time.Second)

	own := cpuTime(pids[:1])
	all := cpuTime(pids)
	n.StartClock()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	var frames, fullest float64
	for id, node := range nodes {
		received := float64(n.Counts(id).WeightsReceived)
		frames += received / float64(*loadChunks*chunkBytes)
		fullest = max(fullest, received*testScale/b.Elapsed().Seconds()/(node.Link.DownMbit*bytesPerMbit))
	}
	b.ReportMetric(frames/b.Elapsed().Seconds(), "frames/s")
	b.ReportMetric(float64((cpuTime(pids)-all).Microseconds())/frames, "cpu-µs/frame")
	b.ReportMetric(float64((cpuTime(pids[:1])-own).Microseconds())/frames, "arbiter-µs/frame")
	b.ReportMetric(n.Lag().Seconds()*1000, "lag-ms")
	b.ReportMetric(fullest, "fullest-downlink")
}

// cpuTime adds up the time that the processes' threads have run.
func cpuTime(pids []int) (total time.Duration) {
	for _, pid := range pids {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
			stat, _ := os.ReadFile(path)
			ns, _, _ := strings.Cut(string(stat), " ")
			ran, _ := strconv.ParseInt(ns, 10, 64)
			total += time.Duration(ran)
		}
	}
	return total
}

func loadPeer(id int, port uint16) (ed25519.PrivateKey, wire.Peer) {
	seed := sha256.Sum256(fmt.Append(nil, id))
	key := ed25519.NewKeyFromSeed(seed[:])
	addr := netip.AddrPortFrom(Addr(id), port).String()
	return key, wire.Peer{ID: wire.PeerID(key[ed25519.SeedSize:]), Reach: wire.ReachDialable, Addrs: []string{addr}}
}

// loadNode is one process of startLoad. It ends with its input.
func loadNode(dir string, port uint16, id, nodes, chunksPerFrame int) {
	key, self := loadPeer(id, port)
	host := must(network.New(network.Config{Key: key, Listen: self.Addrs[0], Edge: must(Open(dir, id, self.ID))}))
	host.Handle(network.Exchange, func(c network.Conn) {
		answerEach(c, &wire.Chunks{Count: chunksPerFrame, Data: make([]byte, chunksPerFrame*chunkBytes)})
	})
	fmt.Println()
	syscall.SetNonblock(0, true)
	input := bufio.NewScanner(os.NewFile(0, "input"))
	if input.Scan() && id < nodes/5 {
		for _, step := range rand.Perm(nodes - 1)[:min(loadSources, nodes-1)] {
			go func() {
				time.Sleep(rand.N(time.Duration(nodes) * 2 * time.Millisecond))
				_, source := loadPeer((id+1+step)%nodes, port)
				if c, err := host.Dial(context.Background(), source, network.Exchange, network.DialOptions{}); err == nil {
					wire.Write(c, &wire.Request{}, &wire.Request{}, &wire.Request{})
					answerEach(c, &wire.Request{})
				}
			}()
		}
	}
	input.Scan()
}

func answerEach(c network.Conn, answer wire.Message) {
	frame := wire.Append(nil, answer)
	for r := wire.NewReader(c); ; {
		if _, err := r.Read(); err != nil {
			return
		}
		c.Write(frame)
	}
}
