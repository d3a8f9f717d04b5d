package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// backend adapts a chatter to api.Backend. It lists no models, since the page gets those from ui/state.
type backend struct{ chatter api.Chatter }

func (backend) List(context.Context) ([]inventory.Model, error) { return nil, nil }
func (b backend) Chatter() (api.Chatter, error)                 { return b.chatter, nil }
func (backend) ChatFailed(string, error)                        {}

func volunteerSite(n *node.Chatter) http.Handler { return siteWith(n, n) }

// siteWith returns the volunteer's page for node n, with chatter answering its chats.
func siteWith(n node.Member, chatter api.Chatter) http.Handler {
	traffic := func() limits.Status {
		const sentInEarlierRuns = 7e9
		sentBytes, receivedBytes := volunteerOf(n).Traffic()
		return limits.Status{Totals: limits.Totals{SentBytes: sentInEarlierRuns + sentBytes, ReceivedBytes: receivedBytes}}
	}
	mux := http.NewServeMux()
	mux.Handle("/", Volunteer(func() []node.Member { return []node.Member{n} }, traffic))
	Controls{
		API: mux, Chatter: func() (*node.Chatter, error) {
			if chatter, ok := n.(*node.Chatter); ok {
				return chatter, nil
			}
			return nil, errors.New("this test has no chatter")
		},
		Settings: func(context.Context) (map[string]string, error) { return nil, nil },
	}.Mount(mux)
	httpd.MountAPIs(mux, backend{chatter})
	return mux
}

func reference(t *testing.T, path string, messages ...engine.Message) (reply string) {
	f, err := synth.OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	emit := func(piece engine.Piece) error { reply += piece.Content; return nil }
	if _, err := synth.New(f, f, synth.Options{}).Chat(t.Context(), engine.Request{Messages: messages}, emit); err != nil {
		t.Fatal(err)
	}
	return reply
}

func (p tab) say(prompt string) {
	p.t.Helper()
	p.await("#send", "matches(':enabled') && document.querySelector('#send').textContent", "Send")
	p.do(chromedp.SendKeys("#prompt", prompt+"\r"))
}

func TestAChatLightsUpTheMap(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	chatter := swarm.StartChatter(node.Config{})
	url := serve(t, "secret", volunteerSite(chatter))
	page := browse(t, strings.Replace(url, "://", "://me:secret@", 1))
	page.await("#local", "textContent", "0 of 66 slices")
	page.await("#caution", "textContent", "meaningless words")

	var conversation []engine.Message
	for _, prompt := range []string{"<b>how</b> do kestrels hover", "and then?"} {
		page.say(prompt)
		conversation = append(conversation, engine.Message{Role: "user", Content: prompt})
		reply := reference(t, swarm.File, conversation...)
		conversation = append(conversation, engine.Message{Role: "assistant", Content: reply})
		page.await(".user", "textContent", prompt)
		page.await(".assistant", "textContent", reply)
	}
	model, _ := chatter.Show(t.Context(), "synthetic")
	page.await("canvas", "ariaLabel", fmt.Sprintf("fetched for your chats: %d", model.LocalSlices))
	page.awaitPainted("242,153,74")
	page.await("#received", "textContent", "kB")
}

func TestThePageFetchesWhileYouTypeAndOffersTheRest(t *testing.T) {
	t.Parallel()
	page := browse(t, serve(t, "", volunteerSite(nodetest.New(t).StartChatter(node.Config{}))))
	page.await("#local", "textContent", "0 of 66 slices")
	page.do(chromedp.SendKeys("#prompt", "how"))
	page.await("#idle", "textContent", "likely to need")
	page.await("#local", "textContent", "2 of 66 slices")
	page.do(chromedp.Click("#idle button"))
	page.await("#local", "textContent", "66 of 66 slices")
}

func TestAChatSaysWhyItWaitsAndWhyItFails(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	const patiences = 30 // A chat on the page waits that many.
	chatter := swarm.StartChatter(node.Config{Patience: 10 * time.Second / patiences})
	page := browse(t, serve(t, "", volunteerSite(chatter)))
	page.await("#local", "textContent", "0 of 66 slices")
	swarm.Seed.Close()
	page.say("anyone there?")
	page.await("#waiting", "textContent", "First token: 0%")
	page.await("#messages .error", "textContent", "no reachable holder")
}

func TestADonorSeesWhatItKeeps(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	donor := swarm.StartDonor(node.Config{DiskBytes: 1e6})
	page := browse(t, serve(t, "", siteWith(donor, nil)))
	page.await("#sent", "textContent", "7.0 GB")
	page.await("#kept", "textContent", "66 slices; the limit is 1.0 MB")
	page.await("canvas", "ariaLabel", "kept for others: 66")
	page.await("#caution", "textContent", "meaningless words")
}

func TestADonorSeesWhatItHasSentOfEachModel(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	donor := swarm.StartDonor(node.Config{DiskBytes: 1e6})
	page := browse(t, serve(t, "", siteWith(donor, nil)))
	page.await("#kept", "textContent", "66 slices")
	page.click("#by-model:not([hidden]) summary")
	page.await("#donated td", "textContent", "0 B")
	swarm.Seed.Close()
	chatting := browse(t, serve(t, "", volunteerSite(swarm.StartChatter(node.Config{}))))
	chatting.await("#send", "disabled", "false")
	chatting.say("hello")
	page.await("#donated td", "textContent", " kB")
}

func TestADonorSeesThatItIsShutOut(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	donor := swarm.StartDonor(node.Config{DiskBytes: 1e6})
	page := browse(t, serve(t, "", siteWith(donor, nil)))
	page.await("#link", "textContent", "Connected")
	if err := swarm.Operator.Ban([]wire.PeerID{donor.Self().ID}, nil); err != nil {
		t.Fatal(err)
	}
	page.await("#link", "textContent", "Shut out: the swarm's operator has banned")
}

func TestTheTrackersPageFollowsTheCopies(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	page := browse(t, serve(t, "", Tracker(t.Context(), swarm.Tracker)))
	page.await("summary", "textContent", "66 slices at risk")
	page.await("details tbody", "textContent", "too few donors")
	page.awaitPainted("242,64,79")

	var secrets []string
	for range 3 {
		donor := swarm.StartDonor(node.Config{DiskBytes: 1e6})
		secrets = append(secrets, "127.0.0.1", donor.Self().ID.String())
	}
	page.await(".verdict", "textContent", "copied, but not vouched for")
	if err := swarm.Operator.TrustEveryone(true); err != nil {
		t.Fatal(err)
	}
	page.await(".verdict", "textContent", "ready to announce")
	page.await("canvas", "ariaLabel", "3 copies: 66")
	page.await("#paths tr:first-child", "innerText", "open port\t0\t3\t1")

	shown := page.text(`Promise.all(["", "ui/state", "ui/map?model=synthetic"].map(async (path) => (await fetch(path)).text())).then(String)`)
	for _, secret := range secrets {
		if strings.Contains(shown, secret) {
			t.Errorf("the page reveals %s", secret)
		}
	}
}

func TestAnotherSiteGetsNothing(t *testing.T) {
	t.Parallel()
	var reached atomic.Int32
	victim := serve(t, "", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	attacker := serve(t, "", http.FileServerFS(os.DirFS(t.TempDir())))
	page := browse(t, attacker)
	// A browser sends such requests without a CORS preflight, so they really reach the server.
	sent := page.text(fmt.Sprintf(`Promise.all(["GET", "POST"].map((method) => fetch(%q, {method, mode: "no-cors"})))
		.then((responses) => responses.map((r) => r.type).join())`, victim))
	if sent != "opaque,opaque" || reached.Load() > 0 {
		t.Errorf("answers were %q, and %d requests got through", sent, reached.Load())
	}
}

func TestHistoryKeepsAnHourOfRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h history
		began := time.Now()
		seconds := func() int64 { return int64(time.Since(began).Seconds()) }
		go h.record(t.Context(), seconds, func() int64 { return 7 * seconds() })
		time.Sleep(2*time.Hour + time.Second)
		if got := h.all(); len(got) != loadSamples || got[0] != (load{3605, 7}) || got[len(got)-1] != (load{7200, 7}) {
			t.Errorf("%d samples, from %v to %v", len(got), got[0], got[len(got)-1])
		}
	})
}

func TestThePagePausesAndSetsLimits(t *testing.T) {
	t.Parallel()
	n := nodetest.New(t).StartChatter(node.Config{})
	var settings sync.Map
	mux := http.NewServeMux()
	mux.Handle("/", Volunteer(func() []node.Member { return []node.Member{n} }, func() limits.Status { return limits.Status{} }))
	Controls{
		Settings: func(context.Context) (map[string]string, error) {
			given := map[string]string{"api-key": "secret"}
			for name, value := range settings.Range {
				given[name.(string)] = value.(string)
			}
			return given, nil
		},
		Change: func(_ context.Context, name, value string) error {
			if value == "fast" {
				return errors.New("that is no rate")
			}
			settings.Store(name, value)
			return nil
		},
	}.Mount(mux)
	page := browse(t, serve(t, "", mux))
	page.await("#local", "textContent", "0 of 66 slices")
	page.click("#pause")
	page.await("#pause", "textContent", "Resume")

	page.click("#limits summary")
	page.do(chromedp.SendKeys("[name=max-download]", "fast\t"))
	page.await("#refusal", "textContent", "no rate")
	page.do(chromedp.SendKeys("[name=max-upload]", "2Mbit\r"))
	page.await("#saved", "textContent", "Saved: upload speed")
	page.await("#refusal", "textContent", "no rate")
	page.do(chromedp.Reload())
	page.await("[name=max-upload]", "value", "2Mbit")
	page.click("#pause")
	page.await("#pause", "textContent", "Pause")
	page.want(`document.querySelector("[name=max-download]").value`, "")
	if shown := page.text(`fetch("ui/limits").then((r) => r.text())`); strings.Contains(shown, "secret") {
		t.Errorf("the page is told %s", shown)
	}
}

func TestThePageOffersAWithdrawnModelThatIsOnTheDisk(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	chatter := swarm.StartChatter(node.Config{})
	name := swarm.Model.Name()
	if _, err := chatter.Pull(t.Context(), name, true); err != nil {
		t.Fatal(err)
	}
	if err := swarm.Operator.Withdraw(name); err != nil {
		t.Fatal(err)
	}
	swarm.Await("the chatter hears of the withdrawal", func() bool { return len(chatter.Metadata().Catalog().Models) == 0 })
	page := browse(t, serve(t, "", volunteerSite(chatter)))
	page.await("#model", "value", name)
	page.say("hello")
	page.await(".assistant", "textContent", reference(t, swarm.File, engine.Message{Role: "user", Content: "hello"}))
	page.await("#about", "textContent", "withdrawn")
}
