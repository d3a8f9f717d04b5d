//go:build unix

package test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func TestStartingToDonateLetsAReplyEndAndLosesNoModel(t *testing.T) {
	t.Parallel()
	for name, donate := range map[string]func(*testing.T, *machine, *daemon){
		"command": func(_ *testing.T, m *machine, _ *daemon) { m.run("donate", "--disk", "100kB") },
		"page": func(t *testing.T, _ *machine, d *daemon) {
			response, err := http.PostForm(d.URL+"/ui/donation", url.Values{"size": {"100kB"}})
			wantWords(t, fetch(t, response, err), "200")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSwarm(t).volunteer()
			m.run("pull", "--all", model)
			serving := m.daemon("serve", "--token-time", "50ms")
			response, err := http.Post(serving.URL+"/v1/chat/completions", "application/json",
				strings.NewReader(`{"model": "`+model+`", "stream": true, "max_tokens": 80, "messages": [{"role": "user", "content": "hi"}]}`))
			check(t, err)
			donate(t, m, serving)
			wantWords(t, fetch(t, response, nil), `"finish_reason":"length"`, "[DONE]")
			awaitPage(t, serving, "/ui/state", `"cap_bytes":100000`)
			response, err = http.Get(serving.URL + "/ui/map?model=" + model)
			wantWords(t, fetch(t, response, err), fmt.Sprintf(`"local_slices":%d,`, len(m.slices(wire.Chatter))))
		})
	}
}

func TestThePageOfServeShowsAndFreesAnEarlierDonation(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	donor := m.daemon("donate", "--disk", "10MB")
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	donor.kill()
	serving := m.daemon("serve")
	response, err := http.Get(serving.URL + "/ui/donation")
	if text := fetch(t, response, err); !regexp.MustCompile(`"unserved_bytes":[1-9]`).MatchString(text) {
		t.Fatalf("the page is told %s", text)
	}
	stopDonating(t, serving)
	eventually(t, "the donor's disk is free", func() bool { return len(m.slices(wire.Donor)) == 0 })
}

func TestStoppingOnThePageDuringAPauseOutlastsARestart(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	m.run("config", "disk", "10MB")
	donor := m.daemon("donate")
	eventually(t, "the donor has copies", func() bool { return len(m.slices(wire.Donor)) > 0 })
	m.run("pause")
	stopDonating(t, donor)
	donor.kill()
	awaitPage(t, m.daemon("donate"), "/ui/donation", `"leaving":true`)
	m.run("resume")
	eventually(t, "the donor's disk is free", func() bool { return len(m.slices(wire.Donor)) == 0 })
}

func TestStartingToDonateKeepsAClosedPagesReply(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	serving := m.daemon("serve")
	begin, err := http.NewRequestWithContext(t.Context(), http.MethodPut, serving.URL+"/ui/replies/one",
		strings.NewReader(`{"model": "`+model+`", "stream": true, "messages": [{"role": "user", "content": "hi"}]}`))
	check(t, err)
	response, err := http.DefaultClient.Do(begin)
	wantWords(t, fetch(t, response, err), "[DONE]")
	m.run("donate", "--disk", "100kB")
	awaitPage(t, serving, "/ui/state", `"cap_bytes":100000`)
	response, err = http.Get(serving.URL + "/ui/replies/one")
	wantWords(t, fetch(t, response, err), "[DONE]")
}

func TestDonateEndsBesideChatsThatAlwaysOverlap(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	serving := m.daemon("serve", "--token-time", "50ms")
	var clients sync.WaitGroup
	var replied, done atomic.Bool
	defer clients.Wait()
	defer done.Store(true)
	for range 2 {
		clients.Go(func() {
			for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
				response, err := http.Post(serving.URL+"/v1/chat/completions", "application/json",
					strings.NewReader(`{"model": "`+model+`", "max_tokens": 40, "messages": [{"role": "user", "content": "hi"}]}`))
				if err == nil {
					response.Body.Close()
					replied.Store(true)
				}
			}
		})
	}
	eventually(t, "a chat has ended", replied.Load)
	m.run("donate", "--disk", "100kB")
	awaitPage(t, serving, "/ui/state", `"cap_bytes":100000`)
}
