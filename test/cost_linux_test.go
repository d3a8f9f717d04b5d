package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/netns"
)

// These benchmarks measure what a volunteer pays, with the built program and default settings. See `make bench`.

// realSize is a model of 2 GB whose experts are as large as those of the largest real models.
var realSize = []string{"--layers", "4", "--experts", "24", "--slice", "21.3MB", "--dense", "21.3MB", "--hot-share", "0"}

// publishGenerated publishes a new model, with chunks of the default size.
func (s *swarm) publishGenerated(flags ...string) {
	s.file = filepath.Join(s.t.TempDir(), model+".gguf")
	s.operator.run(append([]string{"generate", s.file}, flags...)...)
	s.operator.run("publish", s.file)
	s.awaitCatalog()
}

// holder has the machine serve the whole model as a chatter.
func (s *swarm) holder(m *machine, flags ...string) *daemon {
	s.join(m).run("import", "--copy", model, s.file)
	return m.daemon(append([]string{"serve"}, flags...)...)
}

// The bar: at least 300 MB/s verified and stored on two cores, in under 200 MB of memory.
func BenchmarkFetchAtRealSize(b *testing.B) {
	s := newSwarm(b)
	s.publishGenerated(realSize...)
	s.holder(newMachine(b))
	s.holder(newMachine(b))
	syscall.Sync() // so that the set-up's writes are not charged to the chatter
	n := s.volunteer()

	for name, args := range map[string][]string{
		"pull": {"pull", "--all", model},
		"chat": {"run", "--max-tokens", "1", model, longPrompt(100)}, // its time includes the engine's
	} {
		b.Run(name, func(b *testing.B) {
			var fetched inventory.Model
			for b.Loop() {
				p := n.spawn(exec.Command("taskset", slices.Concat([]string{"-c", "0,1", kestrel}, args)...))
				p.succeed()
				b.StopTimer()
				usage := p.cmd.ProcessState
				b.ReportMetric(float64(usage.SysUsage().(*syscall.Rusage).Maxrss)*1024/1e6, "peak-MB")
				b.ReportMetric((usage.UserTime() + usage.SystemTime()).Seconds(), "CPU-s")
				n.query(&fetched, "show", model)
				n.run("rm", model)
				b.StartTimer()
			}
			b.SetBytes(fetched.LocalBytes)
		})
	}
}

func longPrompt(words int) string {
	var prompt strings.Builder
	for i := range words {
		fmt.Fprint(&prompt, "word", i, " ")
	}
	return prompt.String()
}

// The bar: within 5% of the full file. The synthetic engine computes next to nothing, so this is the worst case.
// Each turn verifies the slices that it uses. A new process must also digest them.
func BenchmarkWarmChat(b *testing.B) {
	const tokens = 2000
	s := newSwarm(b)
	s.publishGenerated(realSize...)
	compare := func(b *testing.B, warm, full func()) {
		seconds := func(chat func()) float64 {
			began := time.Now()
			chat()
			return time.Since(began).Seconds()
		}
		warm()
		full()
		syscall.Sync()
		var warmS, fullS []float64
		for b.Loop() {
			for range 9 {
				warmS, fullS = append(warmS, seconds(warm)), append(fullS, seconds(full))
			}
		}
		b.ReportMetric(1000*median(warmS), "warm-ms")
		b.ReportMetric(1000*median(fullS), "file-ms")
		b.ReportMetric(100*(median(warmS)/median(fullS)-1), "%slower")
	}

	b.Run("new-process", func(b *testing.B) {
		n := s.join(newMachine(b))
		run := []string{"run", "--max-tokens", strconv.Itoa(tokens)}
		compare(b, func() { n.run(append(run, model, prompt)...) }, func() { n.run(append(run, "--file", s.file, prompt)...) })
	})
	b.Run("running", func(b *testing.B) {
		n := s.insider(node.Config{})
		file, err := synth.OpenFile(s.file)
		check(b, err)
		defer file.Close()
		full := synth.New(file, file, synth.Options{})
		req := engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: tokens}
		discard := func(engine.Piece) error { return nil }
		finish := func(_ engine.Result, err error) { check(b, err) }
		compare(b, func() { finish(n.Chat(b.Context(), model, req, chatter.Callbacks{Piece: discard})) }, func() { finish(full.Chat(b.Context(), req, discard)) })
	})
}

func median(samples []float64) float64 { return slices.Sorted(slices.Values(samples))[len(samples)/2] }

// wiredSwarm puts each machine in a network namespace, whose device counts every byte, headers and all.
func wiredSwarm(t testing.TB) (s *swarm, plugIn func() *machine) {
	internet, err := netns.NewInternet()
	if errors.Is(err, netns.ErrUnavailable) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	check(t, err)
	t.Cleanup(internet.Close)
	plugIn = func() *machine {
		host, err := internet.Host()
		check(t, err)
		m := newMachine(t)
		m.ip = host.Addr.String()
		m.start = host.Start
		return m
	}
	operator := plugIn()
	return emptySwarm(operator, operator.ip, "--new-swarm"), plugIn
}

// spending is what a process has used, in all or in each second.
type spending struct{ cpuS, switches, downBytes, upBytes float64 }

func (p *process) spent() (s spending) {
	fields := func(file, after string) func(int) float64 {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.cmd.Process.Pid, file))
		check(p.t, err)
		_, rest, _ := strings.Cut(string(text), after)
		return func(i int) float64 {
			n, err := strconv.ParseFloat(strings.Fields(rest)[i], 64)
			check(p.t, err)
			return n
		}
	}
	const ticksPerS = 100
	stat, device := fields("stat", ")"), fields("net/dev", "eth0:")
	return spending{cpuS: (stat(11) + stat(12)) / ticksPerS, switches: p.contextSwitches(), downBytes: device(0), upBytes: device(8)}
}

// watch returns what each process spends a second, over a window.
func watch(window time.Duration, processes ...*process) []spending {
	rates, began := make([]spending, len(processes)), time.Now()
	for i, p := range processes {
		rates[i] = p.spent()
	}
	time.Sleep(window)
	seconds := time.Since(began).Seconds()
	for i, p := range processes {
		from, to := rates[i], p.spent()
		rates[i] = spending{
			cpuS:      (to.cpuS - from.cpuS) / seconds,
			switches:  (to.switches - from.switches) / seconds,
			downBytes: (to.downBytes - from.downBytes) / seconds,
			upBytes:   (to.upBytes - from.upBytes) / seconds,
		}
	}
	return rates
}

// The bar: under 1% of a core and 2 KB/s. The donor holds 15,000 slices, and the chatter has just chatted.
func BenchmarkIdleVolunteer(b *testing.B) {
	s, plugIn := wiredSwarm(b)
	s.publishGenerated()
	var donor *daemon
	for range 3 {
		donor = s.join(plugIn()).daemon("donate", "--disk", "400MB")
	}
	s.awaitCopies(3, 3)
	n := s.join(plugIn()).daemon("serve")
	n.on.beginChat().succeed()
	time.Sleep(2 * time.Second)
	for b.Loop() {
		for i, rate := range watch(time.Minute, donor.process, n.process) {
			role := []string{"donor", "chatter"}[i]
			b.ReportMetric(100*rate.cpuS, role+"-%core")
			b.ReportMetric(rate.downBytes+rate.upBytes, role+"-B/s")
		}
	}
}

// The bar: within 5% of the cap. Two chatters pull from the one that is capped, or the capped one from two holders.
func BenchmarkCaps(b *testing.B) {
	for _, bytesPerS := range []float64{250e3, 2.5e6, 25e6} {
		b.Run(fmt.Sprint(bytesPerS*8/1e6, "Mbit"), func(b *testing.B) {
			limit := strconv.Itoa(int(bytesPerS))
			pulling := func(s *swarm, m *machine, flags ...string) *process {
				return s.join(m).begin(append([]string{"pull", "--all", model}, flags...)...)
			}
			start := func() (*swarm, func() *machine) {
				s, plugIn := wiredSwarm(b)
				aMinutesWorth := strconv.Itoa(2 + int(60*bytesPerS/21.3e6))
				s.publishGenerated("--layers", "1", "--experts", aMinutesWorth, "--slice", "21.3MB", "--dense", "21.3MB")
				return s, plugIn
			}
			upSwarm, plugInUp := start()
			uploader := upSwarm.holder(plugInUp(), "--max-upload", limit)
			upSwarm.seed.kill()
			downSwarm, plugInDown := start()
			downSwarm.holder(plugInDown())

			pulling(upSwarm, plugInUp())
			pulling(upSwarm, plugInUp())
			downloader := pulling(downSwarm, plugInDown(), "--max-download", limit)
			time.Sleep(5 * time.Second)
			for b.Loop() {
				rates := watch(30*time.Second, uploader.process, downloader)
				b.ReportMetric(100*rates[0].upBytes/bytesPerS, "up-%cap")
				b.ReportMetric(100*rates[1].downBytes/bytesPerS, "down-%cap")
			}
		})
	}
}

// The bar: 12 s of CPU for a gigabyte that is fetched, and 20 s for one that is served. A chatter pulls from four
// holders, each behind an uplink of 25 Mbit/s, over QUIC and under the governor. A gigabyte is one of stored weights.
func BenchmarkCPUForAGigabyte(b *testing.B) {
	const window = 30 * time.Second
	s, plugIn := wiredSwarm(b)
	s.publishGenerated("--layers", "1", "--experts", "24", "--slice", "21.3MB", "--dense", "21.3MB")
	var holders []*process
	for range 4 {
		m := plugIn()
		holders = append(holders, s.holder(m).process)
		m.spawn(exec.Command("tc", strings.Fields("qdisc add dev eth0 root tbf rate 25mbit burst 10k latency 250ms")...)).succeed()
	}
	s.seed.kill()
	syscall.Sync()
	m := s.join(plugIn())
	n := m.begin("pull", "--all", model)
	time.Sleep(5 * time.Second)
	for b.Loop() {
		began := time.Now()
		before := m.storedBytes()
		rates := watch(window, append(holders, n)...)
		gigabytesPerS := (m.storedBytes() - before) / 1e9 / time.Since(began).Seconds()

		var up spending
		for _, holder := range rates[:len(holders)] {
			up.cpuS += holder.cpuS
			up.switches += holder.switches
		}
		down := rates[len(holders)]
		b.ReportMetric(gigabytesPerS*8e3, "Mbit/s")
		b.ReportMetric(down.cpuS/gigabytesPerS, "down-CPU-s/GB")
		b.ReportMetric(up.cpuS/gigabytesPerS, "up-CPU-s/GB")
		b.ReportMetric(down.switches/gigabytesPerS, "down-switches/GB")
		b.ReportMetric(up.switches/gigabytesPerS, "up-switches/GB")
	}
}

// storedBytes returns the disk that a chatter's slices take, finished or not.
func (m *machine) storedBytes() (bytes float64) {
	const blockBytes = 512
	folder := filepath.Join(m.data, wire.Chatter.String(), node.SlicesDir)
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { // files are renamed meanwhile
		var info syscall.Stat_t
		if syscall.Stat(path, &info) == nil {
			bytes += float64(info.Blocks * blockBytes)
		}
		return nil
	})
	return bytes
}

// contextSwitches returns how often the process's threads have left a processor.
func (p *process) contextSwitches() (switches float64) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.cmd.Process.Pid))
	check(p.t, err)
	for _, path := range threads {
		text, _ := os.ReadFile(path) // the thread may have ended
		for line := range strings.Lines(string(text)) {
			if _, count, ok := strings.Cut(line, "voluntary_ctxt_switches:"); ok {
				n, err := strconv.ParseFloat(strings.TrimSpace(count), 64)
				check(p.t, err)
				switches += n
			}
		}
	}
	return switches
}
