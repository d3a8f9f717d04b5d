//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestEveryRoleHasAPageMetricsAndHealth(t *testing.T) {
	t.Parallel()
	p, _ := startDemo(t)
	var demo struct{ Nodes []struct{ Role, URL string } }
	check(t, json.Unmarshal([]byte(p.firstLine()), &demo))
	pages := map[string]string{"tracker": "tracker.js", "seed": `"ok":true`, "donor": "volunteer.js", "chatter": "volunteer.js"}
	for _, n := range demo.Nodes {
		for path, want := range map[string]string{
			"/":        pages[n.Role],
			"/healthz": `"ok":true`,
			"/metrics": fmt.Sprintf("kestrel_healthy{role=%q} 1", n.Role),
		} {
			eventually(t, fmt.Sprintf("%s of a %s has %s", path, n.Role, want), func() bool {
				response, err := http.Get(n.URL + path)
				check(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				check(t, err)
				return response.StatusCode == http.StatusOK && strings.Contains(string(body), want)
			})
		}
	}
}

func TestThePublicPage(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	addr, err := loopback.FreeAddr()
	check(t, err)
	releases := t.TempDir()
	check(t, os.WriteFile(filepath.Join(releases, "kestrel-windows-amd64.zip"), []byte("an archive"), 0o600))
	s.tracker.kill()
	s.startTracker("--new-swarm", "--public-http", addr, "--releases", releases)
	get := func(path string) string {
		response, err := http.Get("http://" + addr + path)
		return fetch(t, response, err)
	}
	await := func(text string) {
		t.Helper()
		eventually(t, "the page says "+text, func() bool { return strings.Contains(get("/"), text) })
	}

	s.operator.run("describe", model, "--description", "Good at <code>.", "--license", "MIT")
	s.operator.begin("describe", model, "--description", "\x1b[2J").fail("one line")
	s.publish(s.file)
	await("Good at &lt;code&gt;.")
	await("Some models have too few copies")
	wantWords(t, get("/"), "licence: MIT", "kestrel run "+s.invite.String(), "for 3 copies of everything")
	wantWords(t, s.volunteer().run("show", model), "Good at <code>.", "MIT")
	wantWords(t, get("/"), `href="download/kestrel-windows-amd64.zip"`, "Whom you are trusting")
	wantWords(t, get("/download/kestrel-windows-amd64.zip"), "an archive")
	for _, private := range []string{"/ui/state", "/metrics", "/assets/"} {
		wantWords(t, get(private), "404")
	}

	for range 3 {
		s.volunteer().daemon("donate", "--disk", "10MB")
	}
	await("Donors report 3 copies of every model, but are not vouched for")
	s.operator.run("enrol", "--everyone")
	await("Every model has enough copies")

	s.operator.run("invite", "--revoke", "public")
	await("by invitation")
	if page := get("/"); strings.Contains(page, "kestrel2") {
		t.Errorf("the page of a closed swarm has an invite:\n%s", page)
	}
}
