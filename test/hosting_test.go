//go:build unix

package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// newHost makes a swarm that has the model and is not running yet. It returns the operator, the tracker's address, and a
// function that has a newcomer chat.
func newHost(t *testing.T) (operator *machine, addr string, newcomerChats func()) {
	addr, err := loopback.FreeAddr()
	check(t, err)
	operator = newMachine(t)
	invite := strings.TrimSpace(operator.run("init", addr))
	file := generate(t, 1)
	operator.run("publish", file, "--name", model, "--no-profile")
	return operator, addr, func() {
		t.Helper()
		newMachine(t).begin("run", "--join", invite, "--max-tokens", fmt.Sprint(tokens), model, prompt).wantReply(reference(t, file, prompt, tokens))
	}
}

func health(t *testing.T, d *daemon) string {
	response, err := http.Get(d.URL + "/healthz")
	return fetch(t, response, err)
}

// wantNoTrackerAnswers lifts the pause for its own command, which would otherwise not even ask.
func wantNoTrackerAnswers(operator *machine) {
	operator.t.Helper()
	asker := *operator
	asker.env = append([]string{"KESTREL_PAUSED=false"}, operator.env...)
	asker.begin("status").fail("no tracker can be reached")
}

func TestAHostObeysPause(t *testing.T) {
	t.Parallel()
	operator, _, newcomerChats := newHost(t)
	host := operator.daemon("host", "--new-swarm")
	operator.run("pause")
	wantWords(t, health(t, host), "tracker: this node is paused", "seed: this node is paused")
	host.kill()
	host = operator.daemon("host", "--new-swarm")
	wantNoTrackerAnswers(operator)
	operator.run("resume")
	wantWords(t, health(t, host), "tracker: catching up")
	newcomerChats()

	changing := operator.begin("config", "no-relay", "true")
	changing.succeed()
	wantWords(t, changing.stderr.String(), "until it is restarted")
}

func TestADonorsSavedPortDoesNotMoveTheHost(t *testing.T) {
	t.Parallel()
	operator, addr, _ := newHost(t)
	other, err := loopback.FreeAddr()
	check(t, err)
	operator.run("config", "listen", other)
	if host := operator.daemon("host"); !strings.HasSuffix(addr, fmt.Sprint(":", host.Port)) {
		t.Errorf("the tracker of %s listens on port %d", addr, host.Port)
	}
}

func TestAHostThatHasLostItsTrackersKeyKeepsItsPorts(t *testing.T) {
	t.Parallel()
	operator, _, newcomerChats := newHost(t)
	check(t, os.RemoveAll(filepath.Join(operator.data, "tracker")))
	wantWords(t, health(t, operator.daemon("host")), "trackers --add")
	newcomerChats()
}

func TestShareDoesNotWaitForItsDownloadToBePacked(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	// The archive is a pipe that nobody reads, so packing never ends.
	check(t, os.Mkdir(filepath.Join(operator.data, "release"), 0o700))
	archive := fmt.Sprintf("kestrel-%s-%s.tar.gz", runtime.GOOS, runtime.GOARCH)
	check(t, syscall.Mkfifo(filepath.Join(operator.data, "release", archive), 0o600))
	response, err := http.Get(strings.TrimSpace(operator.begin("share").firstLine()))
	wantWords(t, fetch(t, response, err), "200 OK", "still being prepared", "kestrel run kestrel2")
}

func TestARunningNodeFollowsANewInvite(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	friend := s.volunteer()
	friend.daemon("serve")
	friend.run("list")
	moved, err := loopback.FreeAddr()
	check(t, err)
	s.seed.kill()
	s.tracker.kill()
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", s.tracker.ID[:], moved))
	s.operator.daemon("host", "--new-swarm")
	invite := strings.TrimSpace(s.operator.run("invite"))
	eventually(t, "the tracker has the catalogue", func() bool { return s.operator.begin("join", invite).wait() == 0 })
	friend.begin("run", "--max-tokens", fmt.Sprint(tokens), invite, model, prompt).wantReply(s.want)
}

// The packaged unit takes its settings from a file that commands cannot write.
func TestSavedSettingsComeBeforeAPackagedUnits(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../packaging/kestrel@.service")
	check(t, err)
	wantWords(t, string(unit), "--defaults /etc/kestrel/%i.toml")
	m := newSwarm(t).volunteer()
	donate := []string{"donate", "--defaults", writeFile(t, []byte("disk = '10MB'\nmax-upload = '1MB/s'\n"))}
	m.run("config", "max-upload", "2MB/s")
	donor := m.daemon(donate...)
	wantWords(t, m.run("config"), "10MB", "2MB/s")
	m.run("config", "--unset", "max-upload")
	wantWords(t, m.run("config", "max-upload"), "1MB/s")

	m.run("leave", "--force")
	donor.wait()
	again := m.begin(donate...)
	again.succeed()
	wantWords(t, again.stderr.String(), "has left")
}

func TestAPauseWhileShareStartsHolds(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	operator := newMachine(t)
	initAsEarlierVersion(t, operator, addr) // Share says that it closes such a swarm, which shows how far its start has got.
	operator.run("publish", generate(t, 1), "--name", model, "--no-profile")
	// The archive is a pipe that nobody reads, which holds the start up for some seconds.
	check(t, os.Mkdir(filepath.Join(operator.data, "release"), 0o700))
	archive := fmt.Sprintf("kestrel-%s-%s.tar.gz", runtime.GOOS, runtime.GOARCH)
	check(t, syscall.Mkfifo(filepath.Join(operator.data, "release", archive), 0o600))
	sharing := operator.begin("share")
	eventually(t, "share has read its settings", func() bool { return strings.Contains(sharing.stderr.String(), "old link") })
	settings := filepath.Join(operator.data, "config.toml")
	check(t, os.WriteFile(settings, []byte("paused = true\n"), 0o600))
	sharing.firstLine()
	wantNoTrackerAnswers(operator)
}

func TestAHostsOwnChatsDoNotCountAsTraffic(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	operator.daemon("host", "--new-swarm")
	eventually(t, "the model is pulled", func() bool { return operator.begin("pull", "--all", model).wait() == 0 })
	var status struct{ Traffic limits.Status }
	operator.query(&status, "config")
	if status.Traffic.MonthBytes >= modelBytes {
		t.Errorf("%d bytes were counted, and none left the machine", status.Traffic.MonthBytes)
	}
}

func TestASeedIsListedBesideAMovedTrackerOnlyIfItMovesToo(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	seedAddr := func() string { return s.catalog().SeedAddrs[s.seed.ID] }
	was := seedAddr()
	const elsewhere = "192.0.2.1:4101"
	second := newMachine(t)
	check(t, os.Symlink(filepath.Join(s.operator.data, "operator"), filepath.Join(second.data, "operator")))
	otherSeed := second.daemon("seed", "--advertise", elsewhere, "--listen", "127.0.0.1:0")
	otherSeed.kill()
	s.seed.kill()
	s.tracker.kill()
	moved, err := loopback.FreeAddr()
	check(t, err)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", s.tracker.ID[:], moved))
	s.startSeed()
	if seedAddr() != was {
		t.Errorf("a seed that stayed is listed at %s", seedAddr())
	}
	s.seed.kill()
	s.operator.daemon("host")
	if want := publish.SeedBeside(moved); seedAddr() != want {
		t.Errorf("a seed that moved is listed at %s, want %s", seedAddr(), want)
	}
	second.daemon("seed", "--listen", "127.0.0.1:0")
	if got := s.catalog().SeedAddrs[otherSeed.ID]; got != elsewhere {
		t.Errorf("a seed on another machine is listed at %s", got)
	}
}

func TestPublishRefusesPlainHTTPFromAfar(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	file := generate(t, 2)
	// A proxy hides where the server is.
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, file) }))
	defer proxy.Close()
	operator.env = append(operator.env, "HTTP_PROXY="+proxy.URL, "NO_PROXY=localhost")
	const address = "http://models.example/m.gguf"
	operator.begin("publish", address).fail("--trust-http")
	operator.run("publish", address, "--trust-http")
}

func TestASharesPageServesNoStrangerAndNoBannedNetwork(t *testing.T) {
	t.Parallel()
	operator, addr, _ := newHost(t)
	link := operator.begin("share", "--releases", t.TempDir()).firstLine()
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	defer client.CloseIdleConnections()
	get := func(address string) (status int) {
		response, err := client.Get(address)
		check(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	for address, want := range map[string]int{
		link: http.StatusOK, strings.TrimSuffix(link, "/"): http.StatusTemporaryRedirect,
		"http://" + addr + "/word": http.StatusNotFound, "http://" + addr + "//word/": http.StatusNotFound,
	} {
		if got := get(address); got != want {
			t.Errorf("%s gave %d, want %d", address, got, want)
		}
	}
	operator.run("ban", "127.0.0.0/8")
	if got := get(link); got != http.StatusNotFound {
		t.Errorf("a banned visitor got %d", got)
	}
}

func TestAnOperatorWhoJoinedIsNotShutOutOfTheirOwnSwarm(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("join", s.invite.String())
	s.operator.run("invite", "--revoke", "public")
	s.operator.beginChat().wantReply(s.want)
}

func TestATrackerStaysInTheSwarmThatItHasServed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	helper, _, _ := newHost(t)
	helper.run("join", s.invite.String())
	library := filepath.Join(helper.data, "tracker", "library")
	check(t, os.MkdirAll(library, 0o700))
	check(t, os.WriteFile(filepath.Join(library, "catalog.json"), s.envelope(), 0o600))
	wantWords(t, health(t, helper.daemon("tracker", "--listen", "127.0.0.1:0")), "does not list this tracker")
}

func TestAVolunteersSettingNeedsNoAnswerFromAHost(t *testing.T) {
	t.Parallel()
	operator := newMachine(t)
	lock, err := node.Lock(filepath.Join(operator.data, "tracker")) // A host of an earlier version has no socket.
	check(t, err)
	defer lock.Close()
	operator.run("config", "cache", "5GB")
	operator.begin("config", "max-upload", "5Mbit").fail("not applied")
}

func TestARemovedSeedIsNotCountedAsOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	second := newMachine(t)
	check(t, os.Symlink(filepath.Join(s.operator.data, "operator"), filepath.Join(second.data, "operator")))
	second.daemon("seed", "--listen", "127.0.0.1:0")
	awaitSeeds := func(want int) {
		s.await(fmt.Sprint(want, " seeds are counted"), func(status wire.Status) bool {
			seeds := 0
			for _, peers := range status.Peers {
				if peers.Role == wire.Seed.String() {
					seeds += peers.Count
				}
			}
			return seeds == want
		})
	}
	awaitSeeds(2)
	// Unlike kestrel seeds, this does not ban the seed too, and so it stays connected.
	folder, err := publish.Open(filepath.Join(s.operator.data, "operator"))
	check(t, err)
	check(t, folder.SetSeeds([]wire.PeerID{s.seed.ID}))
	awaitSeeds(1)
}

func TestAnInterruptedRemedyForAStolenFolderSaysWhatIsLeft(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	rotating := s.operator.begin("rotate-key", "--stolen-folder")
	eventually(t, "the command waits", func() bool { return strings.Contains(rotating.stderr.String(), "Waiting") })
	rotating.signal(syscall.SIGINT)
	rotating.wait()
	// On a starved machine the first wait may have ended, and the command then finishes.
	if said := rotating.stderr.String(); !strings.Contains(said, "run this command again") && !strings.Contains(said, "Now restart") {
		t.Errorf("it said: %s", said)
	}
}

func TestABanDoesNotAnnounceAModelThatWaitsForAFrozenSeed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.signal(syscall.SIGSTOP)
	s.operator.run("publish", generate(t, 2), "--name", model, "--no-profile")
	banning := s.operator.begin("ban", "198.51.100.0/24")
	banning.succeed()
	wantWords(t, banning.stderr.String(), "keeps the earlier version")
}
