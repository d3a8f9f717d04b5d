//go:build unix

package test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestARunObeysTheSettingsThatWereSavedWhileItWaitedForInput(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	runAfter := func(m *machine, change []string, flags ...string) *process {
		cmd := exec.Command(m.program, append([]string{"run", model, prompt, "--max-tokens", "1"}, flags...)...)
		input, err := cmd.StdinPipe()
		check(t, err)
		run := m.spawn(cmd)
		// A pipe holds less than this, so the write ends only once the command has read its settings, and begun on its input.
		_, err = io.WriteString(input, strings.Repeat("\n", 100_000))
		check(t, err)
		m.run(change...)
		check(t, input.Close())
		return run
	}
	isPrivate := func(m *machine) bool {
		_, err := os.Stat(filepath.Join(m.data, "chatter", node.PrivateFile))
		return err == nil
	}

	m := s.volunteer()
	runAfter(m, []string{"pause"}).fail("kestrel resume")
	if fetched := len(m.files(wire.Chatter)); fetched > 0 {
		t.Errorf("it fetched %d slices while paused", fetched)
	}
	runAfter(m, []string{"resume"}).succeed()

	m = s.volunteer()
	runAfter(m, []string{"config", "private", "true"}).succeed()
	if !isPrivate(m) {
		t.Error("the chat was not private")
	}

	m = s.volunteer()
	runAfter(m, []string{"config", "private", "false"}, "--private").succeed()
	if !isPrivate(m) {
		t.Error("a saved setting came before the flag")
	}
}

// countCalls listens in place of a tracker, and counts the connections and datagrams that come.
func countCalls(t *testing.T, addr string) *atomic.Int32 {
	calls := new(atomic.Int32)
	tcp, err := net.Listen("tcp", addr)
	check(t, err)
	udp, err := net.ListenPacket("udp", addr)
	check(t, err)
	t.Cleanup(func() { tcp.Close(); udp.Close() })
	go func() {
		if conn, err := tcp.Accept(); err == nil {
			calls.Add(1)
			conn.Close()
		}
	}()
	go func() {
		if _, _, err := udp.ReadFrom(make([]byte, 1500)); err == nil {
			calls.Add(1)
		}
	}()
	return calls
}

func TestStatusAndDoctorSendNothingWhileTrafficIsStopped(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.beginChat().wantReply(s.want)
	s.seed.kill()
	s.tracker.kill()
	calls := countCalls(t, s.trackerAddr())
	for name, value := range map[string]string{"offline": "true", "paused": "true", "monthly-cap": "1kB", "quiet-hours": "0-24"} {
		m.run("config", name, value)
		m.begin("status").fail("no tracker was asked", name)
		wantWords(t, m.run("doctor"), "not tested", name)
		m.run("config", "--unset", name)
	}
	if calls.Load() > 0 {
		t.Error("it called the tracker")
	}
}

func TestAnOperatorsCommandsSendNothingWhileOfflineIsSet(t *testing.T) {
	t.Parallel()
	operator, addr, _ := newHost(t)
	host := operator.daemon("host", "--new-swarm")
	for _, setting := range [][]string{{"max-download", "1MB/s"}, {"offline", "true"}} {
		changing := operator.begin("config", setting[0], setting[1])
		changing.succeed()
		wantWords(t, changing.stderr.String(), "tracker or seed", setting[0])
	}
	host.kill()

	calls := countCalls(t, addr)
	for _, command := range [][]string{{"describe", model, "--license", "MIT"}, {"peers"}, {"host"}, {"seed"}} {
		operator.begin(command...).fail("set to be offline")
	}
	if calls.Load() > 0 {
		t.Error("it called the tracker")
	}
	operator.env = append(operator.env, "KESTREL_OFFLINE=false")
	operator.run("describe", model, "--license", "MIT")
}

func TestNoCommandUsesTheNetworkDuringAPause(t *testing.T) {
	t.Parallel()
	operator, addr, _ := newHost(t)
	calls := countCalls(t, addr)
	url := "http://" + addr + "/model.gguf"
	for name, value := range map[string]string{"paused": "true", "quiet-hours": "0-24"} {
		operator.run("config", name, value)
		for _, command := range [][]string{
			{"describe", model, "--license", "MIT"}, {"peers"}, {"ban", "198.51.100.0/24"}, {"invite", "bob"}, {"enrol", "bob"}, {"withdraw", model},
			{"publish", url}, {"share", url}, {"rotate-key", "--stolen"}, {"catch-up"}, {"trackers", "--remove", "00"}, {"seeds", "--remove", "00"},
			{"engine", "install", "--llama-dir", t.TempDir()},
		} {
			operator.begin(command...).fail(name, "--despite-pause")
		}
		for _, listing := range [][]string{{"ban"}, {"invite"}, {"invite", "--list"}, {"trackers"}, {"seeds"}} {
			operator.run(listing...)
		}
		operator.run("config", "--unset", name)
	}

	// A seed with a new key wants to hear from the trackers as it starts.
	operator.run("pause")
	check(t, os.RemoveAll(filepath.Join(operator.data, "seed")))
	seed := operator.daemon("seed")
	eventually(t, "the seed has saved the catalogue", func() bool {
		_, err := os.Stat(node.CatalogPaths(filepath.Join(operator.data, "seed"))[0])
		return err == nil
	})
	time.Sleep(2500 * time.Millisecond) // It would have asked them twice more by now.
	seed.kill()
	elsewhere, err := loopback.FreeAddr()
	check(t, err)
	operator.daemon("host", "--listen", elsewhere, "--releases", "https://"+addr, "--public-http", "127.0.0.1:0").kill()
	if calls.Load() > 0 {
		t.Error("a command used the network")
	}

	wantWords(t, operator.run("ban", "198.51.100.0/24", "--despite-pause"), "198.51.100.0/24")
	eventually(t, "the tracker has been asked", func() bool { return calls.Load() > 0 })
	operator.run("rotate-key", "--stolen", "--despite-pause")
}

func TestAPauseEndsAPublishFromAWebServer(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	publishing := operator.begin("publish", server.URL+"/model.gguf")
	eventually(t, "the server is asked", asked.Load)
	operator.run("pause")
	publishing.fail("--despite-pause")
}

func TestALimitOfZeroIsNotSilentlyTakenForNone(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	for name, zero := range map[string]string{"max-upload": "0Mbit", "max-download": "0", "monthly-cap": "0GB", "cache": "0"} {
		m.begin("config", name, zero).fail("no limit at all", "unlimited")
		m.run("config", name, "unlimited")
		wantWords(t, m.run("config", name), "unlimited")
		m.run("list", "--"+name, "unlimited", "--help")
	}
	listing := m.begin("list", "--max-upload", "0")
	listing.wait()
	wantWords(t, listing.stderr.String(), "no limit at all")
}

func TestConfigSaysHowItReadsAComma(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.begin("config", "max-upload", "1,5Mbit").fail("with a point")
	changing := m.begin("config", "monthly-cap", "2,500GB")
	changing.succeed()
	wantWords(t, changing.stderr.String(), "2.5 TB")
}
