//go:build unix

package test

import (
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// serveEmpty starts serve on a machine that has joined no swarm, and returns the address of its page.
func serveEmpty(m *machine) (page string) {
	var started struct{ URL string }
	m.env = append(m.env, "KESTREL_LISTEN=127.0.0.1:0")
	check(m.t, json.Unmarshal([]byte(m.begin("serve", "--json").firstLine()), &started))
	return started.URL
}

func wantChatAt(t *testing.T, page string, s *swarm) {
	t.Helper()
	eventually(t, "the volunteer's page takes over", func() bool {
		response, err := http.Get(page + "/ui/state")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	var reply struct{ Response string }
	askAPI(t, page+"/api/generate", `{"model": "`+model+`", "prompt": "`+prompt+`", "stream": false, "options": {"temperature": 0, "num_predict": `+strconv.Itoa(tokens)+`}}`, &reply)
	if reply.Response != s.want {
		t.Errorf("the reply is %q, want %q", reply.Response, s.want)
	}
}

func TestServeOnAnEmptyFolderJoinsFromItsPage(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	page := serveEmpty(newMachine(t))
	paste := func(text string) (status int, answer string) {
		response, err := http.PostForm(page+"/ui/join", url.Values{"invite": {text}})
		check(t, err)
		defer response.Body.Close()
		raw, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(raw)
	}
	invite := s.invite.String()
	for _, bad := range []string{"", invite[:len(invite)-9]} {
		if status, answer := paste(bad); status == http.StatusOK || !strings.Contains(answer, "invite") {
			t.Errorf("%q gives %d %s", bad, status, answer)
		}
	}
	if status, answer := paste("Join us with: kestrel join " + invite + "\nSee you!"); status != http.StatusOK || !strings.Contains(answer, s.invite.Root.String()) {
		t.Fatalf("the invite gives %d %s", status, answer)
	}
	wantChatAt(t, page, s)
}

func TestASiteGivesItsInviteToAMachineThatIsServingAlready(t *testing.T) {
	t.Parallel()
	trackerAddr, err := loopback.FreeAddr()
	check(t, err)
	publicAddr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), trackerAddr, "--public-http", publicAddr)
	s.publish(generate(t, 1))
	s.awaitCatalog()
	site := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: publicAddr}))
	defer site.Close()
	name := strings.TrimPrefix(site.URL, "https://")

	m := newMachine(t)
	page := serveEmpty(m)
	m.begin("join", name).fail("certificate")
	authority := filepath.Join(t.TempDir(), "authority.pem")
	check(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}), 0o600))
	m.env = append(m.env, "SSL_CERT_FILE="+authority)
	join := m.begin("join", name)
	join.succeed()
	wantWords(t, join.stderr.String(), s.invite.Root.String())
	wantChatAt(t, page, s)
}
