//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// webServer is a real nginx that serves one folder.
type webServer struct {
	on         *machine
	addr, root string
	process    *process
}

// newWebServer serves root on loopback, with rules for its server block.
func newWebServer(m *machine, root, rules string) *webServer {
	m.t.Helper()
	addr, err := loopback.FreeAddr()
	check(m.t, err)
	w := &webServer{on: m, addr: addr, root: root}
	w.restart(rules)
	return w
}

func (w *webServer) url(path string) string { return "http://" + w.addr + "/" + path }

// restart kills the server, if it runs, and starts it with other rules and an empty log.
func (w *webServer) restart(rules string) {
	t, dir := w.on.t, w.on.data
	t.Helper()
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		nginx = "/usr/sbin/nginx"
	}
	if _, err := os.Stat(nginx); err != nil && os.Getenv("CI") == "" {
		t.Skip("nginx is not installed; see scripts/install-test-deps.sh")
	}
	w.kill()
	config := fmt.Sprintf(`daemon off; master_process off; pid %[1]s/nginx.pid; events { worker_connections 4096; }
		http {
			client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
			log_format brief '$status $body_bytes_sent $msec $uri $http_authorization';
			access_log %[1]s/access.log brief;
			sendfile on;
			limit_req_zone $server_port zone=requests:1m rate=20r/s;
			server { listen %[2]s; root %[3]s; %[4]s }
		}`, dir, w.addr, w.root, rules)
	check(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "access.log"), nil, 0o600))
	_ = os.Remove(filepath.Join(dir, "nginx.pid"))
	w.process = w.on.spawn(exec.Command(nginx, "-e", "stderr", "-c", filepath.Join(dir, "nginx.conf")))
	eventually(t, "nginx listens", func() bool { // it writes its pid once it does
		if w.process.hasExited() {
			t.Fatal("nginx has exited")
		}
		_, err := os.Stat(filepath.Join(dir, "nginx.pid"))
		return err == nil
	})
}

func (w *webServer) kill() {
	if w.process != nil {
		w.process.kill()
	}
}

type webRequest struct {
	status     int
	bytes      int64
	endedS     float64
	path, auth string // auth is "-" if there was none
}

// requests returns those that have been answered since the last restart.
func (w *webServer) requests() (requests []webRequest) {
	log, err := os.ReadFile(filepath.Join(w.on.data, "access.log"))
	check(w.on.t, err)
	for line := range strings.Lines(string(log)) {
		var r webRequest
		if _, err := fmt.Sscan(line, &r.status, &r.bytes, &r.endedS, &r.path, &r.auth); err == nil {
			requests = append(requests, r)
		}
	}
	return requests
}

func (w *webServer) count(status int) (n int) {
	for _, r := range w.requests() {
		if r.status == status {
			n++
		}
	}
	return n
}

func (w *webServer) sentBytes() (n int64) {
	for _, r := range w.requests() {
		n += r.bytes
	}
	return n
}
