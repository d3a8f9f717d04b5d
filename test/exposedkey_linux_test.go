package test

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestAKeyThatOthersCanReadIsMovedAtTheNextStart(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.run("pull", model)
	key := readFile(t, filepath.Join(m.data, "chatter", node.KeyFile))
	m.withoutPermissions().run("pull", model)
	path := filepath.Join(m.data, "chatter", node.KeyFile)
	if bytes.Contains(readFile(t, path), []byte("PRIVATE KEY")) {
		t.Error("the key is still on the drive")
	}
	if now, err := durable.ReadSecret(path); !bytes.Equal(now, key) {
		t.Errorf("the node has another key: %v", err)
	}
}
