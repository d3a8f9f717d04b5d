package web

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestThePageRemovesAModelOnceThatIsConfirmed(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	chatter := swarm.StartChatter(node.Config{})
	if _, err := chatter.Pull(t.Context(), swarm.Model.Name(), true); err != nil {
		t.Fatal(err)
	}
	page := browse(t, serve(t, "", volunteerSite(chatter)))
	page.await("#local", "textContent", "66 of 66 slices")
	page.text(`String(window.confirm = () => false, window.posts = 0, window.plain = fetch.bind(window),
		window.fetch = (url, options) => (posts += options?.method === "POST", plain(url, options)))`)
	page.click("#remove:not([hidden])")
	page.want("posts", "0")
	page.text("String(window.confirm = () => true)")
	page.click("#remove:not([hidden])")
	page.await("#local", "textContent", "· 0 B of")
	page.await("#remove", "hidden", "true")
}

// notedDonation is a Donation that only notes what it was asked.
type notedDonation struct {
	size    atomic.Value
	leaving atomic.Bool
}

func (d *notedDonation) Start(_ context.Context, size string) error { d.size.Store(size); return nil }
func (d *notedDonation) Stop(context.Context) error                 { d.leaving.Store(true); return nil }
func (d *notedDonation) UnservedBytes() int64                       { return 0 }
func (d *notedDonation) Leaving() bool                              { return d.leaving.Load() }

func TestThePageStartsAndStopsDonating(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	chatter, donor := swarm.StartChatter(node.Config{}), swarm.StartDonor(node.Config{DiskBytes: 1e6})
	donation := new(notedDonation)
	mux := http.NewServeMux()
	mux.Handle("/", Volunteer(func() []node.Member {
		if donation.size.Load() == nil {
			return []node.Member{chatter}
		}
		return []node.Member{donor, chatter}
	}, func() limits.Status { return limits.Status{} }))
	Controls{Settings: func(context.Context) (map[string]string, error) { return nil, nil }, Donation: donation}.Mount(mux)
	page := browse(t, serve(t, "", mux))
	page.await("#donate", "hidden", "false")
	page.do(chromedp.SendKeys("#donate-size", "20\r"))
	page.await("#donate-refusal", "textContent", "such as 20GB")
	page.do(chromedp.SendKeys("#donate-size", "GB\r"))
	page.await("#leave", "hidden", "false")
	if size := donation.size.Load(); size != "20GB" {
		t.Errorf("donating %v", size)
	}
	page.text("String(window.confirm = () => true)")
	page.click("#leave")
	page.await("#leaving:not([hidden])", "textContent", "Donating has stopped")
	page.await("#donate", "hidden", "false")
}
