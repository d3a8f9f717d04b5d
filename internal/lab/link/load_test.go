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
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	loadNodes  = flag.Int("nodes", 3000, "processes in BenchmarkLoad")
	loadChunks = flag.Int("chunks", 1, "chunks in each of its frames")
)

const (
	loadEnv     = "LINK_LOAD_NODE"
	loadPort    = 4099
	loadSources = 30 // of each chatter
	chunkBytes  = 262
)

func TestMain(m *testing.M) {
	var dir string
	var id, nodes, chunks int
	if _, err := fmt.Sscan(os.Getenv(loadEnv), &dir, &id, &nodes, &chunks); err == nil {
		loadNode(dir, id, nodes, chunks)
		return
	}
	m.Run()
}

// BenchmarkLoad measures what a frame costs in a swarm of real processes that do
// nothing else. A fifth of them fetch, and answer each frame with a request.
//
//	go test ./internal/lab/link -run - -bench Load -benchtime 20x
func BenchmarkLoad(b *testing.B) {
	nodes := homes(*loadNodes)
	dir := filepath.Join(must(os.MkdirTemp("/dev/shm", "links")), "links")
	defer os.RemoveAll(filepath.Dir(dir))
	n := must(Create(dir, testPlan(testScale, nodes...)))
	defer n.Close()
	pids, signals, started := []int{os.Getpid()}, []io.Writer(nil), []io.Reader(nil)
	for id := range nodes {
		n.Start(id)
		cmd := exec.Command(os.Args[0])
		cmd.Env = []string{"GOMAXPROCS=1", fmt.Sprintf("%s=%s %d %d %d", loadEnv, dir, id, len(nodes), *loadChunks)}
		signals = append(signals, must(cmd.StdinPipe()))
		started = append(started, must(cmd.StdoutPipe()))
		if err := cmd.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { cmd.Wait() })
		defer cmd.Process.Kill()
		pids = append(pids, cmd.Process.Pid)
	}
	for _, output := range started {
		must(output.Read(make([]byte, 1)))
	}
	n.StartClock()
	for _, s := range signals {
		fmt.Fprintln(s)
	}
	time.Sleep(10 * time.Second)

	own, all := cpuTime(pids[:1]), cpuTime(pids)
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

func loadPeer(id int) (ed25519.PrivateKey, wire.Peer) {
	seed := sha256.Sum256(fmt.Append(nil, id))
	key := ed25519.NewKeyFromSeed(seed[:])
	addr := netip.AddrPortFrom(Addr(id), loadPort).String()
	return key, wire.Peer{ID: wire.PeerID(key[ed25519.SeedSize:]), Reach: wire.ReachDialable, Addrs: []string{addr}}
}

// loadNode is one process of BenchmarkLoad. It ends with its input.
func loadNode(dir string, id, nodes, chunksPerFrame int) {
	key, self := loadPeer(id)
	host := must(network.New(network.Config{Key: key, Listen: self.Addrs[0], Edge: must(Open(dir, id, self.ID))}))
	host.Handle(network.Exchange, func(c network.Conn) {
		answerEach(c, &wire.Chunks{Count: chunksPerFrame, Data: make([]byte, chunksPerFrame*chunkBytes)})
	})
	fmt.Println()
	syscall.SetNonblock(0, true)
	input := bufio.NewScanner(os.NewFile(0, "input"))
	if input.Scan() && id < nodes/5 {
		for _, step := range rand.Perm(nodes - 1)[:loadSources] {
			go func() {
				time.Sleep(rand.N(5 * time.Second))
				_, source := loadPeer((id + 1 + step) % nodes)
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
