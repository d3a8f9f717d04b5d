//go:build linux

package nat

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// TestSharingFromHome runs a whole swarm behind a router. Only one of the routers has hairpin NAT.
func TestSharingFromHome(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]func(*swarm){
		"one command each":    oneCommandEach,
		"from Hugging Face":   fromHuggingFace,
		"a silent router":     silentRouter,
		"one port forwarded":  onePortForwarded,
		"hairpin NAT":         hairpin,
		"host, by hand":       hostByHand,
		"thirty friends":      thirtyFriends,
		"a new outer address": sharingAgain,
	} {
		t.Run(name, func(t *testing.T) { test(r.newSwarm(t)) })
	}
}

// The sharer types one command. The friend has no Kestrel, only a browser and a shell, and copies one command from the page.
func oneCommandEach(s *swarm) {
	router := s.router(netns.Symmetric)
	offerNATPMP(s.t, router)
	home := s.terminal(s.behind(router))
	sharing := home.begin("kestrel share " + s.model)
	link := sharing.link()
	sharing.awaitNote("cannot tell", "Probably it can")
	if strings.Contains(sharing.notes(), "Somebody") {
		s.t.Errorf("nobody has come, but the sharer was told:\n%s", sharing.notes())
	}

	friend := s.terminal(s.symmetric())
	friend.path = "/usr/bin:/bin"
	page := friend.downloadFrom(link)
	if !strings.Contains(page.trust, "only if you trust") {
		s.t.Errorf("on trust, the page says %q", page.trust)
	}
	friend.chats(page.command)
	sharing.awaitNote("has reached this swarm", "has reached the seed")

	s.terminal(s.symmetric()).chats("kestrel run " + link)
	s.terminal(s.behind(router)).chats("kestrel run " + link + " big")
	home.chats("kestrel run " + link)
	if strings.Contains(sharing.notes(), "relay") {
		s.t.Errorf("somebody needed the relay:\n%s", sharing.notes())
	}
}

// The sharer's machine crashes while all are waiting for weights, which its capped uplink cannot yet have sent.
func thirtyFriends(s *swarm) {
	s.useSmallModel()
	router := s.router(netns.Cone)
	offerNATPMP(s.t, router)
	home := s.terminal(s.behind(router))
	sharing := home.begin("kestrel share --max-upload 100kbit " + s.model)
	link := sharing.link()
	var friends []*terminal
	for range 15 {
		friends = append(friends, s.terminal(s.cone()), s.terminal(s.symmetric()))
	}
	var chats []*job
	for _, friend := range friends {
		chats = append(chats, friend.beginChat("kestrel run "+link))
	}
	for _, chat := range chats {
		chat.awaitNote("A first chat")
	}
	sharing.awaitNote("has reached the seed")
	check(s.t, sharing.cmd.Process.Kill())
	sharing.cmd.Wait()
	home.begin("kestrel share")
	for _, chat := range chats {
		chat.wantReply()
	}
}

func fromHuggingFace(s *swarm) {
	const commit = "0123456789abcdef"
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/models/me/big-GGUF/revision/main", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"siblings": [{"rfilename": "README.md"}, {"rfilename": "big-Q4_K_M.gguf"}, {"rfilename": "big-Q8_0.gguf"}]}`)
	})
	mux.HandleFunc("/me/big-GGUF/resolve/{revision}/big-Q8_0.gguf", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Repo-Commit", commit)
		http.Redirect(w, r, "/cdn", http.StatusFound)
	})
	mux.HandleFunc("/cdn", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, s.model) })
	at := s.open()
	var listener net.Listener
	check(s.t, at.Do(func() (err error) {
		listener, err = net.Listen("tcp", ":80")
		return err
	}))
	hub := &http.Server{Handler: mux}
	go hub.Serve(listener)
	defer hub.Close()

	router := s.router(netns.Cone)
	offerNATPMP(s.t, router)
	link := s.terminal(s.behind(router)).begin("HF_ENDPOINT=http://" + at.Addr.String() + " kestrel share hf:me/big-GGUF:Q8_0 --trust-http").link()
	friend := s.terminal(s.symmetric())
	friend.chats("kestrel run " + link)
	if shown := friend.run("kestrel show big-q8_0"); !strings.Contains(shown, commit) {
		s.t.Errorf("the model is not pinned to its commit:\n%s", shown)
	}
}

func silentRouter(s *swarm) {
	router := s.router(netns.Cone)
	sharing := s.terminal(s.behind(router)).begin("kestrel share " + s.model)
	link := sharing.link()
	sharing.awaitNote("cannot be reached", "only on your own network", "--address")
	s.terminal(s.behind(router)).chats("kestrel run " + link)
}

func onePortForwarded(s *swarm) {
	home, router := s.forwarded("4100")
	sharing := home.begin("kestrel share --address " + router.Addr.String() + " " + s.model)
	link := sharing.link()
	sharing.awaitNote("cannot tell", "must forward ports 4100 and 4101")
	s.terminal(s.symmetric()).chats("kestrel run " + link)
	sharing.awaitNote("Check that the seed's port")
}

// The home's own callers seem to come from its public address, and must not pass for visitors from the Internet.
func hairpin(s *swarm) {
	home, router := s.forwarded("4100-4101")
	check(s.t, router.IP("link set "+home.at.Plug+" type bridge_slave hairpin on"))
	check(s.t, router.Nft(fmt.Sprintf(`add rule ip router prerouting iifname lan ip daddr %s dnat to %s
		add rule ip router postrouting ip saddr 192.168.1.0/24 ip daddr %[2]s ct status dnat snat to %[1]s`, router.Addr, home.at.Addr)))
	sharing := home.begin("kestrel share --address " + router.Addr.String() + " " + s.model)
	link := sharing.link()
	s.terminal(s.behind(router)).chats("kestrel run " + link)
	if strings.Contains(sharing.notes(), "Somebody") {
		s.t.Errorf("nobody outside has come, but the sharer was told:\n%s", sharing.notes())
	}
	s.terminal(s.symmetric()).chats("kestrel run " + link)
	sharing.awaitNote("has reached the seed")
}

func hostByHand(s *swarm) {
	home, router := s.forwarded("4100-4101")
	invite := home.run("kestrel init " + router.Addr.String())
	home.run("kestrel publish " + s.model)
	hosting := home.begin("kestrel host --new-swarm")
	hosting.awaitNote("cannot tell")
	s.terminal(s.symmetric()).chats("kestrel run " + invite)
	hosting.awaitNote("has reached the seed")
	home.chats("kestrel run big")
	home.run("kestrel status && kestrel peers")
}

// The provider renumbers the router while the sharer is away. A friend of the first link takes the second.
func sharingAgain(s *swarm) {
	router := s.router(netns.Cone)
	offerNATPMP(s.t, router)
	home := s.terminal(s.behind(router))
	first := home.begin("kestrel share " + s.model)
	link := first.link()
	friend := s.terminal(s.symmetric())
	friend.run("kestrel join " + link)
	first.interrupt()

	second := home.begin("kestrel share")
	if again := second.link(); again != link {
		s.t.Errorf("a restart changed the link from %s to %s", link, again)
	}
	second.interrupt()

	check(s.t, router.IP("addr flush dev eth0 scope global", "addr add 198.19.255.1/15 dev eth0"))
	third := home.begin("kestrel share")
	friend.chats("kestrel run " + third.link())
	third.awaitNote("has moved", "198.19.255.1")
}

// forwarded returns a machine at home whose router forwards some ports to it, and that router.
func (s *swarm) forwarded(ports string) (*terminal, *netns.Router) {
	router := s.router(netns.Symmetric)
	at := s.behind(router)
	check(s.t, router.Nft(fmt.Sprintf("add rule ip router prerouting iifname eth0 meta l4proto { tcp, udp } th dport %s dnat to %s", ports, at.Addr)))
	return s.terminal(at), router
}

// A terminal is a new user's shell, with an empty home folder.
type terminal struct {
	*swarm
	at         *netns.Host
	home, path string
}

func (s *swarm) terminal(at *netns.Host) *terminal {
	return &terminal{s, at, s.t.TempDir(), filepath.Dir(s.program) + ":/usr/bin:/bin"}
}

// A job is a command line that has been typed. Its output goes to files.
type job struct {
	*swarm
	cmd            *exec.Cmd
	stdout, stderr *os.File
}

func (t *terminal) begin(line string) *job {
	newFile := func() *os.File {
		f, err := os.CreateTemp(t.t.TempDir(), "")
		check(t.t, err)
		t.t.Cleanup(func() { f.Close() })
		return f
	}
	// Bash gives its place to the last command, which then gets the signals.
	j := &job{t.swarm, exec.Command("bash", "-c", line), newFile(), newFile()}
	j.cmd.Dir = t.home
	j.cmd.Env = []string{"HOME=" + t.home, "PATH=" + t.path, "KESTREL_HEADROOM=0B"}
	j.cmd.Stdout = j.stdout
	j.cmd.Stderr = j.stderr
	check(t.t, t.at.Start(j.cmd))
	t.t.Cleanup(func() {
		j.cmd.Process.Kill()
		j.cmd.Wait()
		if t.t.Failed() {
			t.t.Logf("$ %s\n%s%s", line, j.output(), j.notes())
		}
	})
	return j
}

func (t *terminal) run(line string) string {
	t.t.Helper()
	j := t.begin(line)
	check(t.t, j.cmd.Wait())
	return strings.TrimSpace(j.output())
}

// beginChat adds a prompt to a command line.
func (t *terminal) beginChat(line string) *job {
	return t.begin(fmt.Sprintf("%s --max-tokens=4 %q", line, prompt))
}

func (t *terminal) chats(line string) {
	t.t.Helper()
	t.beginChat(line).wantReply()
}

// wantReply waits for a chat, and checks its reply against the full file's.
func (j *job) wantReply() {
	j.t.Helper()
	check(j.t, j.cmd.Wait())
	if got := j.output(); got != j.reply {
		j.t.Errorf("got %q, want %q", got, j.reply)
	}
}

func (j *job) output() string { return contents(j.stdout) }
func (j *job) notes() string  { return contents(j.stderr) }

func contents(f *os.File) string {
	text, _ := os.ReadFile(f.Name())
	return string(text)
}

func (j *job) link() string {
	j.t.Helper()
	j.await("a link is printed", func() bool { return strings.Contains(j.output(), "\n") })
	return strings.TrimSpace(j.output())
}

func (j *job) awaitNote(texts ...string) {
	j.t.Helper()
	for _, text := range texts {
		j.await("the terminal says "+text, func() bool { return strings.Contains(j.notes(), text) })
	}
}

func (j *job) interrupt() {
	check(j.t, j.cmd.Process.Signal(os.Interrupt))
	check(j.t, j.cmd.Wait())
}

// joinPage is what the swarm's page tells a visitor.
type joinPage struct{ command, trust string }

// downloadFrom opens a link in Chromium, and clicks on the download, which must have the checksum that the page shows.
func (t *terminal) downloadFrom(link string) joinPage {
	program, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.t.Skip("chromium is not installed; make test installs it")
	}
	// The browser runs behind the friend's router, and takes its orders through a pipe.
	wrapper := filepath.Join(t.t.TempDir(), "browser")
	check(t.t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nexec nsenter --net=%s %s \"$@\"\n", t.at.Path(), program), 0o700))
	ctx, cancel := context.WithTimeout(t.t.Context(), 2*patience)
	defer cancel()
	ctx, stop := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(wrapper), chromedp.NoSandbox)...)
	defer stop()
	ctx, _ = chromedp.NewContext(ctx)
	text := func(selector string) string {
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).textContent", selector)))
		check(t.t, err)
		return text
	}
	saveDownloads := chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, browser.SetDownloadBehavior,
			browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: t.home})
		return err
	})
	check(t.t, chromedp.Do(ctx, chromedp.Navigate(link), saveDownloads, chromedp.Click("#download")))

	var archive []byte
	t.await("the browser has saved the archive", func() bool {
		archive, err = os.ReadFile(filepath.Join(t.home, "kestrel-linux-"+runtime.GOARCH+".tar.gz"))
		return err == nil && len(archive) > 0
	})
	if got, want := fmt.Sprintf("%x", sha256.Sum256(archive)), text("#checksum"); got != want {
		t.t.Errorf("the download's checksum is %s, but the page says %s", got, want)
	}
	return joinPage{command: text("#run"), trust: text("#trust")}
}
