package chatter_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAnImportGivesUpOnAFileThatNeverOpens(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	// Opening a pipe waits for a writer.
	pipe := filepath.Join(t.TempDir(), "hung.gguf")
	must(0, syscall.Mkfifo(pipe, 0o600))(t)
	wake := func() {
		if writer, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
			os.Remove(pipe)
			writer.Close()
		}
	}
	defer wake()
	defer time.AfterFunc(3*time.Minute, wake).Stop()
	if _, err := u.Import(t.Context(), u.model, pipe); !errors.Is(err, ctxtime.ErrStalled) {
		t.Errorf("the import gave %v", err)
	}
	must(u.Import(t.Context(), u.model, s.File))(t)
}
