package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAKeyThatReadsWrongForAWhileIsNotReplaced(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, KeyFile)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	start := func() []byte {
		key, err := keyFor(wire.Donor, dir, slog.New(slog.DiscardHandler))
		check(err)
		return key
	}
	flip := func() {
		text, err := os.ReadFile(path)
		check(err)
		text[0] ^= 1
		check(os.WriteFile(path, text, 0o600))
	}
	own := start()
	flip()
	if substitute := start(); !bytes.Equal(start(), substitute) {
		t.Error("each start with a damaged key has another identity")
	}
	flip()
	if !bytes.Equal(start(), own) {
		t.Error("the node does not have its key back")
	}
}
