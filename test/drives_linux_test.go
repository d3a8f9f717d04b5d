package test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

func TestADriveThatLacksSomeCallsWorks(t *testing.T) {
	t.Parallel()
	needStrace(t)
	s := newSwarm(t)
	for _, errno := range []string{"EPERM", "EOPNOTSUPP", "ENOSYS"} {
		const calls = "fchmod,fchown,linkat,utimensat,fallocate"
		without := func(m *machine, args ...string) *process {
			flags := []string{"-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=" + calls, "-e", "inject=" + calls + ":error=" + errno, kestrel}
			return m.spawn(exec.Command("strace", append(flags, args...)...))
		}
		without(s.volunteer(), "run", "--max-tokens", strconv.Itoa(tokens), model, prompt).wantReply(s.want)
		operator := newMachine(t)
		without(operator, "init", "127.0.0.1:1").succeed()
		without(operator, "publish", s.file, "--no-profile").succeed()
	}
}

func TestADriveThatCannotSyncFoldersWorks(t *testing.T) {
	t.Parallel()
	needStrace(t)
	s := newSwarm(t)
	m := s.volunteer()
	flags := []string{"-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:error=EINVAL"}
	for _, dir := range []string{"", "chatter", "chatter/slices"} {
		flags = append(flags, "-P", filepath.Join(m.data, dir))
	}
	m.spawn(exec.Command("strace", append(flags, kestrel, "pull", "--all", model)...)).succeed()
	s.seed.kill()
	m.beginChat().wantReply(s.want)
}

// withoutPermissions moves the machine's data folder to a drive on which every user can read every file, as on exFAT.
func (m *machine) withoutPermissions() *machine {
	mount, err := os.MkdirTemp("", "drive") // A test's own folders keep other users out.
	check(m.t, err)
	m.t.Cleanup(func() { syscall.Unmount(mount, syscall.MNT_DETACH); os.Remove(mount) })
	out, err := exec.Command("bindfs", "--perms=0777", "--chmod-deny", m.data, mount).CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		m.t.Skipf("mounting such a drive takes bindfs and root: %v %s", err, out)
	}
	check(m.t, err)
	m.data = mount
	m.env = append(m.env, "XDG_CONFIG_HOME="+m.t.TempDir())
	return m
}

func TestADriveWithoutPermissionsGetsNoSecret(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer().withoutPermissions()
	m.daemon("serve")
	m.beginChat().wantReply(s.want) // That goes through the running process, and so needs its secret.
	secret := regexp.MustCompile(`PRIVATE KEY|"(?i:secret)"`)
	filepath.WalkDir(m.data, func(path string, _ fs.DirEntry, _ error) error {
		if text, _ := os.ReadFile(path); secret.Match(text) {
			t.Errorf("every user can read the secret in %s", path)
		}
		return nil
	})
	newMachine(t).withoutPermissions().begin("init", "127.0.0.1:1").fail("keeps no permissions")
	m.begin("successor").fail("keeps no permissions")
	s.seed.kill()
	s.tracker.kill()
	s.operator.withoutPermissions()
	s.operator.begin("rotate-key", "--stolen").fail("keeps no permissions")
	s.operator.begin("invite", "alice").fail("keeps no permissions")
	s.operator.run("ban", "198.51.100.0/24")
}

func TestAStartThatCannotReachItsSecretsKeepsTheNodesKey(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer().withoutPermissions()
	m.run("pull", model)
	pointerFile := filepath.Join(m.data, "chatter", "identity.key")
	pointer := string(readFile(t, pointerFile))
	// The settings are hidden and cannot be written, as for a confined service.
	const script = `mount -t tmpfs -o ro none "$XDG_CONFIG_HOME" && exec "$@"`
	m.spawn(exec.Command("unshare", "--mount", "sh", "-c", script, "sh", kestrel, "pull", model)).fail("cannot be saved elsewhere")
	m.run("pull", model)
	if now := string(readFile(t, pointerFile)); now != pointer {
		t.Errorf("the key's file says %q, and said %q", now, pointer)
	}
}

func TestAKeyThatIsOutOfReachIsNeverReplaced(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer().withoutPermissions()
	m.run("pull", model)
	dir := filepath.Join(m.data, "chatter")
	pointer := string(readFile(t, filepath.Join(dir, "identity.key")))
	spare := strings.TrimSpace(pointer[strings.Index(pointer, "/"):])
	key := readFile(t, spare)

	// Root reads any file, so a folder stands for one that cannot be read.
	check(t, errors.Join(os.Remove(spare), os.Mkdir(spare, 0o700)))
	m.begin("pull", model).fail("points to a secret that cannot be read")
	check(t, os.Remove(spare))

	// On another machine the node has one identity of its own.
	elsewhere := t.TempDir()
	m.env = append(m.env, "XDG_CONFIG_HOME="+elsewhere)
	m.run("pull", model)
	substitute := filepath.Join(elsewhere, "kestrel", "secrets", filepath.Base(spare))
	second := readFile(t, substitute)
	m.run("pull", model)
	if !bytes.Equal(readFile(t, substitute), second) {
		t.Error("the second start on another machine changed the key again")
	}

	check(t, os.WriteFile(spare, key, 0o600))
	if now, err := durable.ReadSecret(filepath.Join(dir, "identity.key")); !bytes.Equal(now, key) {
		t.Errorf("the node does not have its first key back: %v", err)
	}
}
