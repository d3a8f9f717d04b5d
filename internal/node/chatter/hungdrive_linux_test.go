package chatter_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// networkDrive mounts a folder through FUSE. It returns a function that calls f while the drive does not answer, and fails the test if f
// waits for the drive.
func networkDrive(t *testing.T, s *nodetest.Swarm, folder string) (mount string, whileHung func(f func())) {
	mount = t.TempDir()
	server := exec.Command("bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", folder, mount)
	if _, err := exec.LookPath("bindfs"); (err != nil || os.Getuid() != 0) && os.Getenv("CI") == "" {
		t.Skip("mounting such a drive takes bindfs and root")
	}
	must(0, server.Start())(t)
	t.Cleanup(func() {
		syscall.Unmount(mount, syscall.MNT_DETACH)
		server.Process.Kill()
		server.Wait()
	})
	s.Await("the mount", func() bool { return durable.IDOf(mount).Device != durable.IDOf(folder).Device })
	return mount, func(f func()) {
		must(0, server.Process.Signal(syscall.SIGSTOP))(t)
		must(syscall.Wait4(server.Process.Pid, nil, syscall.WUNTRACED, nil))(t)
		wake := func() { server.Process.Signal(syscall.SIGCONT) }
		defer wake()
		lastResort := time.AfterFunc(3*time.Minute, wake)
		f()
		if !lastResort.Stop() {
			t.Error("it waited until the drive answered")
		}
	}
}

func TestTheEndOfACopyDoesNotWaitForItsDrive(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	dir, _ := copyInto(t, "share", s.File)
	mount, whileHung := networkDrive(t, s, dir)
	paths := []string{filepath.Join(mount, "mine.gguf")}
	must(u.Import(t.Context(), u.model, paths[0]))(t)
	whileHung(func() { must(0, u.Store().Imports.ForgetCopied(paths, nil))(t) })
}

func TestAStartDoesNotWaitForTheDriveOfAKilledExport(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	mount, whileHung := networkDrive(t, s, t.TempDir())
	const id = "ABCDEFGHIJ"
	temp := filepath.Join(mount, "model.gguf."+id+".tmp")
	record := u.path("running-exports", id)
	must(0, os.WriteFile(temp, []byte("half"), 0o600))(t)
	must(0, os.Mkdir(filepath.Dir(record), 0o700))(t)
	must(0, os.WriteFile(record, []byte(temp), 0o600))(t)
	whileHung(func() { u.wantOffline(u.model, s.File) })
	s.Await("the export's files to go", func() bool { return durable.IDOf(temp) == durable.FileID{} && durable.IDOf(record) == durable.FileID{} })
}

func TestAnExportToADriveThatDoesNotAnswerCanBeCancelled(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	mount, whileHung := networkDrive(t, s, t.TempDir())
	path := filepath.Join(mount, "model.gguf")
	whileHung(func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := u.Export(ctx, u.model, path); err == nil {
			t.Error("the export has succeeded")
		}
	})
	s.Await("the same export to work", func() bool {
		_, err := u.Export(t.Context(), u.model, path)
		return err == nil
	})
}
