package web

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestTheTrackersPageShowsClaimsAndEnrolledDonors(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	page := browse(t, serve(t, "", Tracker(t.Context(), swarm.Tracker)))
	page.await("#waiting", "textContent", "as chatters claim")
	page.await("#upload", "textContent", "/s, as peers claim")
	if _, err := swarm.Operator.Enrol("alice"); err != nil {
		t.Fatal(err)
	}
	page.await("#enrolled:not([hidden])", "innerText", "away")
}

func TestTheTrackersPageSaysThatALaunchIsShortOfUploadThoughDonorsAreIdle(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	donor := swarm.StartDonor(node.Config{DiskBytes: swarm.Model.Bytes(), UpBytesPerS: 1e6})
	swarm.Await("the donor is full of the old model", func() bool { return donor.Store().Len() == swarm.Model.Len() })
	swarm.Seed.SetLimits(node.Limits{UpBytesPerS: 500})
	publishWith(t, swarm, "launched", 20_000, gguf.Facts{})
	page := browse(t, serve(t, "", Tracker(t.Context(), swarm.Tracker)))
	page.await("#upload", "textContent", "/s, as peers claim")
	page.want(`document.querySelector("#problems").textContent.includes("short of upload")`, "false")

	chatting := browse(t, serve(t, "", volunteerSite(swarm.StartChatter(node.Config{}))))
	chatting.choose("launched", "0")
	chatting.say("hello")
	page.await("#problems", "textContent", "short of upload")
}
