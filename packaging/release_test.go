//go:build linux && amd64

package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, output)
	}
	return string(output)
}

// wantEnglishDemo checks the output of a demo with the model that a release has.
func wantEnglishDemo(t *testing.T, output string) {
	t.Helper()
	if !strings.Contains(output, "byte for byte") || !regexp.MustCompile(`hover\?\s+[A-Z].*\b(the|and|of|is|I|not)\b`).MatchString(output) {
		t.Errorf("the demo said:\n%s", output)
	}
}

// The root has the archive, and the libraries of C and C++ that any Linux has.
func TestTheLinuxArchiveRunsInACleanRoot(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("it needs root")
	}
	t.Parallel()
	dist, root := t.TempDir(), t.TempDir()
	run(t, exec.CommandContext(t.Context(), "./archive.sh", "linux/amd64", dist))
	run(t, exec.CommandContext(t.Context(), "tar", "xzf", filepath.Join(dist, "kestrel-linux-amd64.tar.gz"), "-C", root))

	enter := exec.CommandContext(t.Context(), "sh", "-ec", `
		mkdir tmp proc dev
		cp -L --parents /lib64/ld-linux-x86-64.so.2 .
		for name in c.so.6 m.so.6 dl.so.2 pthread.so.0 gcc_s.so.1 stdc++.so.6; do cp -L --parents /lib/x86_64-linux-gnu/lib$name .; done
		touch dev/null
		mount --bind /dev/null dev/null
		mount -t proc proc proc
		exec env -i HOME=/tmp "$(command -v chroot)" . /kestrel-linux-amd64/kestrel demo`)
	enter.Dir, enter.SysProcAttr = root, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	wantEnglishDemo(t, run(t, enter))
}
