//go:build unix

package test

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// awaitPage waits until a path of a daemon's page has some text. The page does not answer while its nodes restart.
func awaitPage(t *testing.T, d *daemon, path, text string) {
	t.Helper()
	eventually(t, path+" has "+text, func() bool {
		response, err := http.Get(d.URL + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), text)
	})
}

func TestThePageOfServeStartsAndStopsDonating(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	serving := m.daemon("serve")
	start := func(size string) string {
		response, err := http.PostForm(serving.URL+"/ui/donation", url.Values{"size": {size}})
		return fetch(t, response, err)
	}
	wantWords(t, start("1EB"), "more than the whole disk")
	wantWords(t, start("10MB"), "200")
	awaitPage(t, serving, "/ui/state", `"cap_bytes":10000000`)
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	wantWords(t, start("20MB"), "donating already")
	m.beginChat().wantReply(s.want)
	chatted := len(m.slices(wire.Chatter))

	stopDonating(t, serving)
	eventually(t, "the donor's disk is free", func() bool { return len(m.slices(wire.Donor)) == 0 })
	if left := len(m.slices(wire.Chatter)); left < chatted {
		t.Errorf("%d of the chat's %d slices are left", left, chatted)
	}
	m.beginChat().wantReply(s.want)

	wantWords(t, start("20MB"), "200")
	awaitPage(t, serving, "/ui/state", `"cap_bytes":20000000`)
	awaitPage(t, serving, "/ui/donation", `"leaving":false`)
	serving.kill()
	wantWords(t, m.run("config", "disk"), "20MB")
}

func TestDonateWorksWhileServeRuns(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	serving := m.daemon("serve")
	m.run("donate", "--disk", "10MB", "--max-upload", "7Mbit")
	awaitPage(t, serving, "/ui/state", `"cap_bytes":10000000`)
	wantWords(t, m.run("config"), "kestrel donate", "7Mbit")
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	m.beginChat().wantReply(s.want)
	m.run("leave")
	if left := len(m.slices(wire.Donor)); left > 0 {
		t.Errorf("%d slices are left", left)
	}
}

func TestStoppingOnThePageKeepsLastCopies(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	donor := m.daemon("donate", "--disk", "10MB")
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	s.seed.kill()
	kept := len(m.slices(wire.Donor))
	stopDonating(t, donor)
	donor.kill()
	donor = m.daemon("donate")
	awaitPage(t, donor, "/ui/donation", `"leaving":true`)
	m.begin("leave", "--patience", "1s").fail("kestrel leave --force")
	if left := len(m.slices(wire.Donor)); left < kept {
		t.Errorf("%d of %d last copies are left", left, kept)
	}
}

func stopDonating(t *testing.T, d *daemon) {
	t.Helper()
	stop, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, d.URL+"/ui/donation", nil)
	check(t, err)
	response, err := http.DefaultClient.Do(stop)
	wantWords(t, fetch(t, response, err), "200")
	awaitPage(t, d, "/ui/donation", `"leaving":true`)
}
