package web

import (
	"testing"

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
