package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A test cannot boot the machine. So the unit is installed where only this test can see it, beside a systemctl
// that agrees to everything, and its command is then run as systemd would: with none of the user's environment.
func TestAnInstalledServiceDonatesByItself(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	s := newReadySwarm(t)
	m := s.volunteer()
	units, bin := t.TempDir(), t.TempDir()
	const systemctl = `#!/bin/sh
[ "$1" != is-active ] || [ -f "/etc/systemd/system/$2" ] && echo active
echo "$1" >> "$0.log"
`
	check(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte(systemctl), 0o700))
	begin := func(args ...string) *process {
		const script = `mount -t tmpfs run /run && mkdir -p /run/systemd/system /etc/systemd/system &&
			mount --bind "$1" /etc/systemd/system && PATH="$2:$PATH" && shift 2 && exec "$@"`
		return m.spawn(exec.Command("unshare", append([]string{"--mount", "sh", "-c", script, "sh", units, bin, kestrel}, args...)...))
	}
	service := func(args ...string) { begin(append([]string{"service"}, args...)...).succeed() }
	installed := func() []string {
		paths, err := filepath.Glob(filepath.Join(units, "*.service"))
		check(t, err)
		return paths
	}

	service("install", "--as-root", "--mirror")
	wantWords(t, filepath.Base(installed()[0]), "donate")
	begin("config", "--unset", "mirror").succeed()
	service("install", "--as-root")
	config := begin("config", "disk", share(1.1))
	config.succeed()
	wantWords(t, config.stderr.String(), "donates nothing")
	service("install", "--as-root", "--disk", share(1.1), "--llama-dir", "/opt/llama")
	begin("config", "--unset", "disk").fail("kestrel leave")
	if len(installed()) != 1 {
		t.Fatalf("the units are %v", installed())
	}
	unit, err := os.ReadFile(installed()[0])
	check(t, err)
	calls, err := os.ReadFile(filepath.Join(bin, "systemctl.log"))
	check(t, err)
	wantWords(t, string(calls), "enable", "start")
	wantWords(t, string(unit), "User=root", `"--llama-dir" "/opt/llama"`) // or it would not find the engine

	_, command, _ := strings.Cut(string(unit), "ExecStart=")
	command, _, _ = strings.Cut(command, "\n")
	donor := m.spawn(exec.Command("env", "-i", "/bin/sh", "-c", "exec "+command))
	s.awaitCopies(1, 1)
	donor.signal(syscall.SIGTERM)
	donor.succeed()

	// A leave that has to keep the swarm's last copies keeps the service too.
	s.seed.kill()
	begin("leave", "--patience", "3s").fail("no other copy")
	calls, err = os.ReadFile(filepath.Join(bin, "systemctl.log"))
	check(t, err)
	if len(installed()) != 1 || !strings.HasSuffix(string(calls), "start\n") {
		t.Fatalf("after a leave that failed, the units are %v, and systemctl was told to:\n%s", installed(), calls)
	}

	service("uninstall")
	if len(installed()) != 0 {
		t.Errorf("%v is still installed", installed())
	}
}

// The systemctl of this test says that a unit is running unless the file "broken" is beside it.
func TestAServiceThatDoesNotStartLeavesTheEarlierOne(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	s := newSwarm(t)
	m := s.volunteer()
	units, bin := t.TempDir(), t.TempDir()
	const systemctl = `#!/bin/sh
[ "$1" = is-active ] && [ -f "/etc/systemd/system/$2" ] && if [ -f "$0.broken" ]; then echo activating; else echo active; fi
exit 0
`
	check(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte(systemctl), 0o700))
	service := func(args ...string) *process {
		const script = `mount -t tmpfs run /run && mkdir -p /run/systemd/system /etc/systemd/system &&
			mount --bind "$1" /etc/systemd/system && PATH="$2:$PATH" && shift 2 && exec "$@"`
		return m.spawn(exec.Command("unshare", append([]string{"--mount", "sh", "-c", script, "sh", units, bin, kestrel, "service"}, args...)...))
	}
	installed := func() string {
		paths, err := filepath.Glob(filepath.Join(units, "*.service"))
		check(t, err)
		return strings.Join(paths, " ")
	}

	link := filepath.Join(t.TempDir(), "link")
	check(t, os.Symlink(m.data, link))
	service("install", "--as-root", "--data", link, "--max-upload", "1MB/s").succeed()
	earlier := installed()
	service("install", "--listen", "4200").fail("host:port")
	check(t, os.WriteFile(filepath.Join(bin, "systemctl.broken"), nil, 0o600))
	m.run("join", s.invite.String())
	other := strings.TrimSpace(newMachine(t).run("init", "127.0.0.1:1"))
	service("install", "--as-root", "--disk", "10MB", "--max-upload", "2MB/s", "--join", other).fail("exited at once")
	saved, err := os.ReadFile(filepath.Join(m.data, "invite"))
	check(t, err)
	wantWords(t, string(saved), s.invite.String())
	if installed() != earlier {
		t.Errorf("the units are %q, want %q", installed(), earlier)
	}
	wantWords(t, m.run("config", "max-upload"), "1MB/s")
	service("uninstall").succeed()
	if installed() != "" {
		t.Errorf("%s is still installed", installed())
	}
}

// The packaged unit gives its service a /tmp of its own, and lets it write only in its data folder.
func TestExportWorksBesideAConfinedService(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	s := newSwarm(t)
	m := s.volunteer()
	hidden, readOnly := t.TempDir(), t.TempDir()
	const script = `mount -t tmpfs private "$1" && mount --bind "$2" "$2" && mount -o remount,bind,ro "$2" && exec "$3" serve`
	m.spawn(exec.Command("unshare", "--mount", "sh", "-c", script, "sh", hidden, readOnly, kestrel)).firstLine()
	want, err := os.ReadFile(s.file)
	check(t, err)
	for _, dir := range []string{hidden, readOnly} {
		check(t, os.WriteFile(filepath.Join(dir, "out.gguf.receiving.tmp"), []byte("what a killed export has left"), 0o600))
		m.run("export", model, filepath.Join(dir, "out.gguf"))
		got, err := os.ReadFile(filepath.Join(dir, "out.gguf"))
		if left, _ := os.ReadDir(dir); !bytes.Equal(got, want) || len(left) != 1 {
			t.Errorf("the export has %d of %d bytes (%v), and left %v", len(got), len(want), err, left)
		}
	}
}

func TestRootsUnitAllowsWhatTheServiceNeedsAndNoMore(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	m := newSwarm(t).volunteer()
	m.data = filepath.Join(m.data, "a{{b}}")
	units, bin, drive := t.TempDir(), t.TempDir(), t.TempDir()
	check(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte("#!/bin/sh\n"+`[ "$1" = is-active ] && [ -f "/etc/systemd/system/$2" ] && echo active; exit 0`), 0o700))
	config := writeSettings(t, "")
	check(t, os.WriteFile(filepath.Join(filepath.Dir(config), "passwd"), nil, 0o600))
	check(t, os.Mkdir(m.data, 0o700))
	check(t, os.Symlink(drive, filepath.Join(m.data, "donor")))
	const script = `mount -t tmpfs run /run && mkdir -p /run/systemd/system /etc/systemd/system &&
		mount --bind "$1" /etc/systemd/system && PATH="$2:$PATH" && exec "$3" service install --as-root --disk 10MB --config "$4"`
	m.spawn(exec.Command("unshare", "--mount", "sh", "-c", script, "sh", units, bin, kestrel, config)).succeed()

	paths, err := filepath.Glob(filepath.Join(units, "*.service"))
	check(t, err)
	unit := string(readFile(t, paths[0]))
	wantWords(t, unit, "After=network-online.target", "CAP_NET_BIND_SERVICE", `ReadWritePaths="`+m.data+`"`, `ReadWritePaths="`+drive+`"`)
	if strings.Contains(unit, `ReadWritePaths="`+filepath.Dir(config)+`"`) {
		t.Errorf("the service may change its neighbours' settings:\n%s", unit)
	}
}

func TestRootsServiceRunsAsAUserOfItsOwn(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	const serviceUser = 61234
	s := newSwarm(t)
	m := s.volunteer()
	elsewhere := m.data
	share := t.TempDir()
	m.data = filepath.Join(share, "kestrel")
	m.env = append(m.env, "XDG_DATA_HOME="+share)
	m.beginChat().wantReply(s.want)

	units, bin := t.TempDir(), t.TempDir()
	check(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte("#!/bin/sh\n"+`[ "$1" = is-active ] && [ -f "/etc/systemd/system/$2" ] && echo active; exit 0`), 0o700))
	useradd := fmt.Sprintf("#!/bin/sh\necho kestrel-service:x:%[1]d:%[1]d::/nonexistent:/bin/false >> /etc/passwd\n", serviceUser)
	check(t, os.WriteFile(filepath.Join(bin, "useradd"), []byte(useradd), 0o700))
	check(t, os.WriteFile(filepath.Join(bin, "passwd"), []byte("root:x:0:0::/root:/bin/sh\n"), 0o600))
	install := func(flags ...string) *process {
		const script = `mount -t tmpfs run /run && mkdir -p /run/systemd/system /etc/systemd/system && mount --bind "$2/passwd" /etc/passwd &&
			mount --bind "$1" /etc/systemd/system && PATH="$2:$PATH" && shift 2 && exec "$@"`
		return m.spawn(exec.Command("unshare", append([]string{"--mount", "sh", "-c", script, "sh", units, bin, kestrel, "service", "install"}, flags...)...))
	}

	// These two folders may have files that are not Kestrel's.
	install("--data", elsewhere).fail("usual place", "--as-root")
	link := filepath.Join(m.data, "donor")
	check(t, os.Symlink(t.TempDir(), link))
	install().fail("elsewhere", "--as-root")
	check(t, os.Remove(link))

	install().succeed()
	paths, err := filepath.Glob(filepath.Join(units, "*.service"))
	check(t, err)
	wantWords(t, string(readFile(t, paths[0])), "\nUser=kestrel-service\n", "\nProtectHome=tmpfs\n", `BindPaths="`+m.data+`"`, `BindReadOnlyPaths="-`+kestrel+`"`)
	for path, want := range map[string]uint32{m.data: serviceUser, m.slices(wire.Chatter)[0].Path: serviceUser, filepath.Join(m.data, "service.json"): 0} {
		info, err := os.Stat(path)
		check(t, err)
		if owner := info.Sys().(*syscall.Stat_t).Uid; owner != want {
			t.Errorf("%s belongs to user %d, want %d", path, owner, want)
		}
	}
}

// usersFolderWithRootsService installs a service that runs as root on a user's data folder, as earlier versions did. It returns
// what installs another, what reads the unit, and a file whose existence keeps any service from starting.
func usersFolderWithRootsService(t *testing.T, m *machine) (install func(...string) *process, unit func() string, broken string) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("a mount namespace takes root: %v", err)
	}
	units, bin := t.TempDir(), t.TempDir()
	const systemctl = `#!/bin/sh
[ "$1" = is-active ] && [ -f "/etc/systemd/system/$2" ] && if [ -f "$0.broken" ]; then echo activating; else echo active; fi
exit 0
`
	check(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte(systemctl), 0o700))
	install = func(flags ...string) *process {
		const script = `mount -t tmpfs run /run && mkdir -p /run/systemd/system /etc/systemd/system &&
			mount --bind "$1" /etc/systemd/system && PATH="$2:$PATH" && shift 2 && exec "$@"`
		return m.spawn(exec.Command("unshare", append([]string{"--mount", "sh", "-c", script, "sh", units, bin, kestrel, "service", "install"}, flags...)...))
	}
	unit = func() string {
		paths, err := filepath.Glob(filepath.Join(units, "*.service"))
		if err != nil || len(paths) != 1 {
			t.Fatalf("the units are %v: %v", paths, err)
		}
		return string(readFile(t, paths[0]))
	}
	check(t, os.MkdirAll(m.data, 0o700))
	check(t, os.Chown(m.data, folderOwner, folderOwner))
	install("--as-root").succeed()
	check(t, os.Remove(filepath.Join(m.data, "service.json"))) // Earlier versions left no record that root can trust.
	return install, unit, filepath.Join(bin, "systemctl.broken")
}

const folderOwner = 61235

func TestAFailedInstallPutsBackTheVeryUnitThatRan(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.data = filepath.Join(m.data, "{{ 100% }}")
	install, unit, broken := usersFolderWithRootsService(t, m)
	earlier := unit()
	check(t, os.WriteFile(broken, nil, 0o600))
	install().fail("exited at once")
	if unit() != earlier {
		t.Errorf("the unit was:\n%s\nand is now:\n%s", earlier, unit())
	}
}

func TestNoServiceIsGivenToAUserWhoCannotReadItsWeights(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.beginChat().succeed()
	inside := filepath.Dir(m.slices(wire.Chatter)[0].Path)
	drive := filepath.Join(t.TempDir(), "slices")
	check(t, os.Rename(inside, drive))
	check(t, os.Symlink(drive, inside))
	install, unit, _ := usersFolderWithRootsService(t, m)

	install().fail("chown -R", drive, "--as-root")
	wantWords(t, unit(), "\nUser=root\n")

	check(t, exec.Command("chown", "-R", fmt.Sprint(folderOwner), drive).Run())
	install().succeed()
	wantWords(t, unit(), fmt.Sprintf("\nUser=%d\n", folderOwner))
}

func TestTheOwnerOfADataFolderCanReadWhatRootsHostHasSent(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a folder away")
	}
	operator, _, _ := newHost(t)
	check(t, os.Chown(operator.data, folderOwner, folderOwner))
	host := operator.daemon("host")
	check(t, host.cmd.Process.Signal(syscall.SIGTERM))
	host.wait()

	for path := datadir.Dir(operator.data).TrafficFileOf(wire.Seed); path != operator.data; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		check(t, err)
		if info.Sys().(*syscall.Stat_t).Uid != folderOwner {
			t.Errorf("%s is not the owner's, so a service cannot count it toward the monthly cap", path)
		}
	}
}

func TestAHostsCountOfTrafficOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	_ = os.Chown(operator.data, folderOwner, folderOwner) // If root runs this test, the host then counts in another file.
	count := fmt.Sprintf(`{"month": %q, "bytes": 2000000}`, time.Now().Format("2006-01"))
	check(t, os.WriteFile(filepath.Join(operator.data, "seed", "traffic.json"), []byte(count), 0o600))
	host := operator.daemon("host", "--monthly-cap", "1MB")
	eventually(t, "the host rests", func() bool { return strings.Contains(host.stderr.String(), "monthly-cap") })
}

func TestAHostKeepsItsCountWhereEarlierVersionsReadIt(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	host := operator.daemon("host")
	check(t, host.cmd.Process.Signal(syscall.SIGTERM))
	host.wait()
	wantWords(t, string(readFile(t, filepath.Join(operator.data, "seed", "traffic.json"))), `"month"`)
}
