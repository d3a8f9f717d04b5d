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

func TestATrackersKeyNeverLeavesItsFolder(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	_, err := node.Identity(filepath.Join(m.data, "tracker"))
	check(t, err)
	dir := filepath.Join(m.withoutPermissions().data, "tracker")
	tracker, err := node.StartTracker(t.Context(), node.Config{DataDir: dir, Listen: "127.0.0.1:0"})
	if err == nil { // It has no swarm, but reads its key before it can tell.
		tracker.Close()
	}
	if !bytes.Contains(readFile(t, filepath.Join(dir, node.KeyFile)), []byte("PRIVATE KEY")) {
		t.Error("the folder has lost its key")
	}
}
