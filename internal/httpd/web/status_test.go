package web

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestTheTrackersPageTellsOfAMissingFile(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	page := browse(t, serve(t, "", Tracker(t.Context(), swarm.Tracker, swarm.Seed)))
	page.await("#link.trouble", "textContent", "66 slices at risk")
	if err := os.Remove(swarm.File); err != nil {
		t.Fatal(err)
	}
	page.await("#problems", "innerText", "restore the model's files")
	page.await("#link.trouble", "textContent", "problem")
}

func TestTheTrackersPageTellsOfLackingDiskAndALostSeed(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	page := browse(t, serve(t, "", Tracker(t.Context(), swarm.Tracker)))
	page.await("#lack", "textContent", "kB")
	page.await("#lack", "textContent", "3 more donors")
	page.await("#link.trouble", "textContent", "66 slices at risk")
	swarm.Seed.Close()
	page.await("#problems", "innerText", "No seed offers 66 slices of synthetic")
	page.await("#link.trouble", "textContent", "problem")
}

func TestTheTrackersPageIsGreenOnlyWhileCopiesAreSafeAndTheTrackerAnswers(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	for range 3 {
		swarm.StartDonor(node.Config{DiskBytes: 1e6})
	}
	var isFrozen atomic.Bool
	page := browse(t, serve(t, "", stalling(Tracker(t.Context(), swarm.Tracker, swarm.Seed), func(*http.Request) bool { return isFrozen.Load() })))
	swarm.Await("every slice has three copies", func() bool {
		models := swarm.Tracker.Tracker().Status().Models
		return len(models) == 1 && models[0].AtRisk == 0
	})
	page.await("#link:not(.trouble)", "textContent", "Catalogue version")
	isFrozen.Store(true)
	page.await("#link.trouble", "textContent", "does not answer")
}

func TestTheFriendsPageHasCommandsThatRunAndNoWarning(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	swarm.StartDonor(node.Config{DiskBytes: 1e6})
	swarm.Await("the donor counts", func() bool { return swarm.Tracker.Tracker().Status().Donors == 1 })
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, "kestrel-windows-amd64.zip"), []byte("an archive"), 0o600); err != nil {
		t.Fatal(err)
	}
	offer, err := release.Open(t.Context(), nil, folder)
	if err != nil {
		t.Fatal(err)
	}
	site := (&publicPage{node: swarm.Tracker, offer: offer, amongFriends: true}).site()
	page := browse(t, serve(t, "", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("User-Agent", "Mozilla/5.0 (Windows NT 10.0; Win64; x64)")
		site.ServeHTTP(w, r)
	})))
	page.await("#donors", "textContent", "1")
	page.want(`document.querySelectorAll(".trouble, #needed").length`, "0")
	text := page.text("document.body.innerText")
	for _, command := range []string{"run", "serve", "donate"} {
		if want := `.\kestrel-windows-amd64\kestrel ` + command; !strings.Contains(text, want) {
			t.Errorf("the page lacks %s:\n%s", want, text)
		}
	}
}

// limitedPage is the page of a chatter that may download one chunk a second.
func limitedPage(t *testing.T) tab {
	chatter := nodetest.New(t).StartChatter(node.Config{DownBytesPerS: 500})
	chatter.ResumeIdle()
	page := browse(t, serve(t, "", volunteerSite(chatter)))
	page.await("#local", "textContent", "0 of 66 slices")
	return page
}

func TestAChatUnderALimitSaysHowLongIsLeft(t *testing.T) {
	t.Parallel()
	page := limitedPage(t)
	page.text(`String(window.said = [], new MutationObserver(() => said.push(document.querySelector("#waiting").textContent))
		.observe(document.querySelector("#waiting"), {childList: true}))`)
	page.say("hello")
	// The page looks three times a second, so most of these lines fall between two chunks.
	page.await("#waiting", `isConnected && (window.lines = said.slice(said.findIndex((s) => s.includes("B/s")))).length > 12`, "true")
	page.want(`lines.filter((s) => s.includes("looking for a source"))`, "")
	page.want(`lines[0].includes("about")`, "true")
}

func TestAWholeDownloadSaysHowLongIsLeft(t *testing.T) {
	t.Parallel()
	page := limitedPage(t)
	page.do(chromedp.Click("#idle button"))
	page.await("#idle", "textContent", " left, at ")
}
