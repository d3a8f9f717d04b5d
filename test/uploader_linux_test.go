package test

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// statusOf returns the status of a GET that has a key, unless that is empty.
func statusOf(t *testing.T, url, key string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, http.NoBody)
	check(t, err)
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAServeThatHasNotJoinedReportsItsHealth(t *testing.T) {
	t.Parallel()
	page := serveEmpty(newMachine(t))
	if health, metrics := statusOf(t, page+"/healthz", ""), statusOf(t, page+"/metrics", ""); health != http.StatusServiceUnavailable || metrics != http.StatusOK {
		t.Errorf("got %d and %d", health, metrics)
	}
}

func TestAWaitingServeTakesTheFolderFromTheUploader(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := newMachine(t)
	m.env = append(m.env, "KESTREL_LISTEN=127.0.0.1:0")
	serve := m.begin("serve")
	page := regexp.MustCompile(`http://\S+`).FindString(serve.firstLine())
	// It must not look in the moment between the chat and the uploader.
	check(t, serve.cmd.Process.Signal(syscall.SIGSTOP))
	m.run("join", s.invite.String())
	m.chatAtTerminal(`"$@"`, "--keep-sharing", "1h").await("exited with 0")
	if !m.lingers() {
		t.Fatal("nothing goes on uploading")
	}
	check(t, serve.cmd.Process.Signal(syscall.SIGCONT))
	wantChatAt(t, page, s)
}

func TestTheUploaderIsNotTakenForADonor(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.chatAtTerminal(`"$@"`, "--keep-sharing", "1h").await("exited with 0")
	if !node.InUse(m.data) {
		t.Fatal("nothing goes on uploading")
	}
	m.begin("config", "disk", "1MB", "--force").fail("needs a donor")
}

func TestOtherUsersCannotReadTheAPIKeyOnADriveWithoutPermissions(t *testing.T) {
	t.Parallel()
	const key = "only-the-owner-knows"
	s := newSwarm(t)
	for name, save := range map[string]func(*machine){
		"config": func(m *machine) { m.run("config", "api-key", key) },
		"an earlier version": func(m *machine) {
			check(t, os.WriteFile(filepath.Join(m.data, "config.toml"), []byte(`api-key = "`+key+`"`), 0o600))
		},
	} {
		m := s.volunteer().withoutPermissions()
		save(m)
		page := serveEmpty(m)
		if with, without := statusOf(t, page+"/v1/models", key), statusOf(t, page+"/v1/models", ""); with != http.StatusOK || without != http.StatusUnauthorized {
			t.Errorf("saved by %s: got %d with the key, and %d without", name, with, without)
		}
		filepath.WalkDir(m.data, func(path string, _ fs.DirEntry, _ error) error {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), key) {
				t.Errorf("saved by %s, the key is in %s", name, path)
			}
			return nil
		})
	}
}

func TestAChatEndsAnUploaderThatWasSlowToAnswer(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	uploader := m.begin("linger", "--keep-sharing", "1h")
	eventually(t, "the uploader answers", func() bool {
		_, _, found := volunteer.FindLingering(t.Context(), datadir.Dir(m.data))
		return found
	})
	check(t, uploader.cmd.Process.Signal(syscall.SIGSTOP))
	chat := m.beginChat()
	eventually(t, "the chat waits for it", func() bool { return strings.Contains(chat.stderr.String(), "Waiting for the kestrel") })
	check(t, uploader.cmd.Process.Signal(syscall.SIGCONT))
	chat.wantReply(s.want)
	if m.lingers() {
		t.Error("the chat went through the uploader, which might have ended under it")
	}
}

func TestOnlyServingNeedsAnAPIKeyThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer().withoutPermissions()
	m.run("config", "api-key", "secret")
	pointer := strings.Fields(string(readFile(t, filepath.Join(m.data, "config.toml.api-key"))))
	check(t, os.Remove(pointer[len(pointer)-1]))
	m.run("config")
	m.beginChat().wantReply(s.want)
	m.begin("serve").fail("save it again")
}
