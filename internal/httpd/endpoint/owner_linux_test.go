package endpoint

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

func TestOnlyTheOwnerDeletesWeightsWithoutAKey(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can act as another user")
	}
	server, err := Listen("127.0.0.1:0", Access{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if chatter.IsGuest(r.Context()) {
			w.WriteHeader(http.StatusAccepted)
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	const owner, nobody = 0, 65534
	for _, tc := range []struct {
		user    uint32
		request string
		want    string
	}{
		{owner, "DELETE /api/delete", "200"},
		{owner, "POST /ui/limits?name=cache", "200"},
		{nobody, "DELETE /api/delete", "403"},
		{nobody, "POST /ui/limits?name=cache", "403"},
		{nobody, "POST /ui/limits?name=paused", "403"},
		{nobody, "POST /api/pull", "403"},
		{nobody, "POST /ui/remove", "403"},
		{nobody, "POST /ui/donation", "403"},
		{nobody, "POST /ui/engine", "403"},
		{nobody, "DELETE /ui/donation", "403"},
		{owner, "POST /api/chat", "200"},
		{nobody, "POST /api/chat", "202"}, // It is let in, as a guest.
		{nobody, "PUT /ui/replies/1", "202"},
	} {
		const script = `exec 3<>"/dev/tcp/$1"; printf '%s HTTP/1.0\r\nHost: localhost\r\n\r\n' "$2" >&3; head -1 <&3`
		address := strings.Replace(strings.TrimPrefix(server.URL(), "http://"), ":", "/", 1)
		client := exec.Command("bash", "-c", script, "bash", address, tc.request)
		client.Dir = "/"
		client.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: tc.user}}
		if status, err := client.Output(); !strings.Contains(string(status), tc.want) {
			t.Errorf("%+v: got %q (%v)", tc, status, err)
		}
	}
}
