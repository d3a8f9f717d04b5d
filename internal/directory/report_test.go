package directory_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/directory"
	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// A tracker takes whatever a follower has not listed for missing, and orders it.
func TestDonorFollowsOnlyOnceItHasListedItsDisk(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)

	one, two := []manifest.ModelID{m.ID()}, []manifest.ModelID{m.ID(), m.ID() + 1}
	for _, c := range []struct {
		name        string
		begun, made []manifest.ModelID
		following   bool
		held        int
	}{
		{name: "it knows the tracker's models", begun: one, made: one, following: true, held: m.Len()},
		{name: "the tracker's list arrives in mid-report", made: one},
		{name: "it lacks a manifest", begun: two, made: two, held: m.Len()},
	} {
		returned := directory.New(directory.Config{Host: donor.Host, Library: donor.Library, Holdings: donor.Store})
		report, held := returned.FirstReport(c.begun, c.made), 0
		for _, news := range report.News {
			held += len(news.Held)
		}
		if report.Following != c.following || held != c.held {
			t.Errorf("%s: following is %v with %d slices listed; want %v with %d", c.name, report.Following, held, c.following, c.held)
		}
	}
}
