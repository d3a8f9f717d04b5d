//go:build unix

package test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// webSwarm is a swarm whose model is on a web server, and whose seed has no weights.
type webSwarm struct {
	*swarm
	web *webServer
}

// unpublishedWebSwarm has the model on its server, as tiny.gguf.
func unpublishedWebSwarm(t *testing.T, rules string) webSwarm {
	t.Helper()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.file = generate(t, 1)
	s.want = reference(t, s.file, prompt, tokens)
	root := t.TempDir()
	check(t, os.WriteFile(filepath.Join(root, "tiny.gguf"), readFile(t, s.file), 0o600))
	return webSwarm{s, newWebServer(newMachine(t), root, rules)}
}

func newWebSwarm(t *testing.T) webSwarm {
	t.Helper()
	s := unpublishedWebSwarm(t, "")
	s.publishFrom(s.web.url("tiny.gguf"))
	return s
}

func (s webSwarm) publishFrom(where string) (entry catalog.Model) {
	s.t.Helper()
	s.operator.query(&entry, "publish", where, "--chunk", strconv.Itoa(chunkBytes))
	s.awaitCatalog()
	return entry
}

// spoil changes a byte of the server's file every so many, or with zero restores it.
func (s webSwarm) spoil(every int) {
	data := readFile(s.t, s.file)
	for i := 0; every > 0 && i < len(data); i += every {
		data[i] ^= 1
	}
	check(s.t, os.WriteFile(filepath.Join(s.web.root, "tiny.gguf"), data, 0o600))
}

func (s webSwarm) wantExport(m *machine) {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "out.gguf")
	m.run("export", model, path)
	if !bytes.Equal(readFile(s.t, path), readFile(s.t, s.file)) {
		s.t.Error("the exported file differs from the published one")
	}
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return data
}

func TestAWebServerIsEnoughForASwarm(t *testing.T) {
	t.Parallel()
	s := unpublishedWebSwarm(t, "")
	entry := s.publishFrom(s.web.url("tiny.gguf"))
	var local catalog.Model
	other := newMachine(t)
	other.run("init", "127.0.0.1:1")
	other.query(&local, "publish", s.file, "--chunk", strconv.Itoa(chunkBytes))
	// This server states no hash, so the model is read twice.
	if entry.Manifest != local.Manifest || s.web.sentBytes() > 2*modelBytes*11/10 {
		t.Errorf("got manifest %v from %d bytes, want %v from about %d", entry.Manifest, s.web.sentBytes(), local.Manifest, 2*modelBytes)
	}

	m := s.volunteer()
	wantWords(t, m.run("show", model), "before the first token", "memory", s.web.url("tiny.gguf"))
	s.seed.kill()
	s.tracker.kill()
	m.beginChat().wantReply(s.want)
	s.web.restart("")
	s.wantExport(m)
	if requests := len(s.web.requests()); requests > modelBytes/chunkBytes/2 {
		t.Errorf("it took %d requests, so neighbouring ranges were not joined", requests)
	}
}

func TestDonorsCopyFromTheWebAndOutliveIt(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	donor := s.volunteer()
	donor.daemon("donate", "--disk", strconv.Itoa(2*modelBytes))
	eventually(t, "the donor has the model", func() bool { return len(donor.slices(wire.Donor)) == modelBytes/sliceBytes })
	s.web.kill()
	s.volunteer().beginChat().wantReply(s.want)
}

// hubRules make nginx act as Hugging Face does for a gated file: it redirects to a signed address, which expires.
const hubRules = `
	location ~ ^/owner/repo/resolve/(main|c0ffee)/(.*)$ {
		if ($http_authorization != "Bearer secret") { return 401; }
		add_header X-Repo-Commit c0ffee;
		return 302 /signed/$2?key=%[1]d;
	}
	location /signed/ {
		if ($arg_key != %[1]d) { return 403; }
		rewrite ^/signed(/.*)$ $1 break;
	}`

func TestAGatedFileOnTheHub(t *testing.T) {
	t.Parallel()
	s := unpublishedWebSwarm(t, fmt.Sprintf(hubRules, 1))
	hub := []string{"HF_ENDPOINT=" + s.web.url(""), "HF_HOME=" + t.TempDir(), "HF_TOKEN="}
	s.operator.env = append(s.operator.env, hub...)
	s.operator.begin("publish", "hf:owner/repo/tiny.gguf").fail("401", "HF_TOKEN")
	s.operator.env = append(s.operator.env, "HF_TOKEN=secret")
	if got, want := s.publishFrom("hf:owner/repo/tiny.gguf").URL, s.web.url("owner/repo/resolve/c0ffee/tiny.gguf"); got != want {
		t.Errorf("published %s, want %s", got, want)
	}

	m := s.volunteer()
	m.env = append(m.env, hub...)
	m.begin("run", "--patience", "5s", model, prompt).fail("no reachable holder", "HF_TOKEN")
	m.env = append(m.env, "HF_TOKEN=secret")
	m.daemon("serve")
	for key, work := range []func(){func() { m.beginChat().wantReply(s.want) }, func() { s.wantExport(m) }} {
		s.web.restart(fmt.Sprintf(hubRules, 2+key))
		work()
		if redirects := s.web.count(302); redirects != 1 {
			t.Errorf("it followed %d redirects, want one for each key", redirects)
		}
		for _, r := range s.web.requests() {
			if r.auth != "-" && !strings.Contains(r.path, "/resolve/") {
				t.Fatalf("the token was sent with %s", r.path)
			}
		}
	}
}

func TestAWebServerOverHTTPS(t *testing.T) {
	t.Parallel()
	if runtime.GOOS == "darwin" {
		t.Skip("macOS does not read SSL_CERT_FILE")
	}
	addr, err := loopback.FreeAddr()
	check(t, err)
	certificate, key := loopbackCertificate(t)
	s := unpublishedWebSwarm(t, fmt.Sprintf(`listen %s ssl; ssl_certificate %s; ssl_certificate_key %s;
		location = /moved/tiny.gguf { return 302 https://%[1]s/tiny.gguf; }`, addr, certificate, key))
	address := "https://" + addr + "/moved/tiny.gguf"
	s.operator.begin("publish", address).fail("certificate")
	trust := "SSL_CERT_FILE=" + certificate
	s.operator.env = append(s.operator.env, trust)
	s.publishFrom(address)

	m := s.volunteer()
	m.begin("run", "--patience", "5s", model, prompt).fail("no reachable holder", "certificate")
	m.env = append(m.env, trust)
	m.beginChat().wantReply(s.want)
	s.wantExport(m)
}

// loopbackCertificate returns the files of a self-signed certificate for 127.0.0.1, and of its key.
func loopbackCertificate(t *testing.T) (certificate, key string) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	keyBytes, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(t, err)
	write := func(kind string, data []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		check(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600))
		return path
	}
	return write("CERTIFICATE", lender.Certificate().Raw), write("PRIVATE KEY", keyBytes)
}

// dripper sends 10 kbit/s over all the responses that share its lock.
type dripper struct {
	http.ResponseWriter
	link *sync.Mutex
}

func (d dripper) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, 1000) {
		d.link.Lock()
		time.Sleep(time.Duration(len(part)) * time.Second / 1250)
		d.link.Unlock()
		if _, err := d.ResponseWriter.Write(part); err != nil {
			return n, err
		}
		n += len(part)
		http.NewResponseController(d.ResponseWriter).Flush()
	}
	return n, nil
}

// Until a slice is whole, nothing shows that its chunks are not a liar's, who could send them for hours.
func TestUnverifiedChunksDoNotKeepAChatWaiting(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	s.web.kill()
	listener, err := net.Listen("tcp", s.web.addr)
	check(t, err)
	lies := make([]byte, len(readFile(t, s.file)))
	var link sync.Mutex
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(dripper{w, &link}, r, "tiny.gguf", time.Time{}, bytes.NewReader(lies))
	})}
	go server.Serve(listener)
	defer server.Close()
	s.volunteer().begin("run", "--patience", "3s", model, prompt).fail("no reachable holder", "no whole slice")
}

func TestAWebServerFeedsAChatUnderALowCap(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	m := s.volunteer()
	// A slice takes twice the patience at this rate.
	m.begin("run", "--patience", "3s", "--max-download", "10kbit", model, prompt)
	eventually(t, "a slice has come", func() bool { return len(m.slices(wire.Chatter)) > 0 })
}

func TestAWebServerThatThrottles(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	s.web.restart("limit_req zone=requests burst=30 nodelay; limit_req_status 429; add_header Retry-After 1 always; limit_rate 200k;")
	s.wantExport(s.volunteer())
	if refused, served := s.web.count(429), s.web.count(206); refused > served {
		t.Errorf("it was refused %d times for %d answers, so it did not wait", refused, served)
	}
}

func TestAWebServerThatIsOfNoUse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		breakServer func(webSwarm)
		why         string
	}{
		"lies":          {func(s webSwarm) { s.spoil(3000) }, "do not match the manifest"},
		"ignores Range": {func(s webSwarm) { s.web.restart("max_ranges 0;") }, "range"},
		"is dead":       {func(s webSwarm) { s.web.kill() }, "connection refused"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newWebSwarm(t)
			test.breakServer(s)
			m := s.volunteer()
			m.begin("run", "--patience", "5s", model, prompt).fail("no reachable holder", test.why)

			holder := s.volunteer()
			holder.run("import", model, s.file)
			holder.daemon("serve")
			m.beginChat().wantReply(s.want)
			s.wantExport(m)
		})
	}
}

func TestAWebServerThatFailsForAWhile(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(webSwarm){
		"dies": func(s webSwarm) {
			eventually(s.t, "some has been sent", func() bool { return s.web.sentBytes() > modelBytes/10 })
			s.web.kill()
		},
		"lies": func(s webSwarm) {
			s.spoil(3000)
			before := s.web.sentBytes()
			eventually(s.t, "a lie has been sent", func() bool { return s.web.sentBytes() > before+3*sliceBytes })
			s.spoil(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newWebSwarm(t)
			s.web.restart("")
			m := s.volunteer()
			pull := m.begin("pull", "--all", "--max-download", "2Mbit", model)
			fail(s)
			s.web.restart("")
			pull.succeed()
			s.web.kill()
			s.wantExport(m)
		})
	}
}

func TestAnAddressThatCannotBePublished(t *testing.T) {
	t.Parallel()
	s := unpublishedWebSwarm(t, "location /whole/ { max_ranges 0; rewrite ^/whole(/.*)$ $1 break; }")
	s.operator.begin("publish", s.web.url("whole/tiny.gguf")).fail("range")
	s.operator.begin("publish", s.web.url("absent.gguf")).fail("404")
	s.operator.begin("publish", "http://me:secret@"+s.web.addr+"/tiny.gguf").fail("password")
}

func TestASwarmElsewhereCannotSendVolunteersToTheirOwnMachine(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	s.web.restart("")
	invite, err := catalog.ParseInvite(s.invite.String())
	check(t, err)
	invite.Trackers[0].Addrs = append(invite.Trackers[0].Addrs, "tracker.invalid:1")
	newMachine(t).begin("run", "--join", invite.String(), "--listen", "127.0.0.1:0", "--patience", "10s", model, prompt).
		fail("no reachable holder", "own network")
	if requests := s.web.requests(); len(requests) > 0 {
		t.Errorf("the server was sent %v", requests)
	}
}

func TestADummyTrackerOnLoopbackOpensNoLocalServer(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	member := s.volunteer()
	member.run("show", model)
	bystander := s.volunteer().daemon("serve", "--no-idle-fetch")
	s.tracker.kill()
	s.web.restart("")
	// The newcomer gets in through the seed.
	invite := s.invite
	invite.Seeds = []wire.Peer{{ID: s.seed.ID, Addrs: []string{fmt.Sprint("127.0.0.1:", s.seed.Port)}}}
	// A node on the newcomer's machine that is named as a tracker completes a handshake, but is none.
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@127.0.0.1:%d", bystander.ID[:], bystander.Port))
	newMachine(t).begin("run", "--join", invite.String(), "--listen", "127.0.0.1:0", "--patience", "20s", model, prompt).
		fail("no reachable holder", "own network")
	if requests := s.web.requests(); len(requests) > 0 {
		t.Errorf("the server was sent %v", requests)
	}
	// A machine that has met the tracker there goes on without it.
	member.beginChat().wantReply(s.want)
}

func TestOneWrongSliceDoesNotShutOutAWebServer(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	served := filepath.Join(s.web.root, "tiny.gguf")
	const other = "hello"
	want := reference(t, s.file, other, 1)
	spoilsOnlyTheUsualChat := func(at int) bool {
		data := readFile(t, s.file)
		data[len(data)-at] ^= 1
		check(t, os.WriteFile(served, data, 0o600))
		return reference(t, served, prompt, tokens) != s.want && reference(t, served, other, 1) == want
	}
	for at := 1000; !spoilsOnlyTheUsualChat(at); {
		at += sliceBytes / 3
	}
	m := s.volunteer()
	m.daemon("serve", "--patience", "10s", "--no-idle-fetch")
	for range 7 {
		m.beginChat().fail("no reachable holder")
	}
	m.begin("run", "--max-tokens", "1", model, other).wantReply(want)
}
