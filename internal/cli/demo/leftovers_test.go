package demo

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestADemoDeletesOnlyWhatTheLastOneLeft(t *testing.T) {
	s := &Swarm{cfg: Config{Dir: t.TempDir()}}
	const folder = "chatter"
	mine := filepath.Join(s.dir(folder), "mine.gguf")
	err := errors.Join(s.claim(folder), os.WriteFile(filepath.Join(s.dir(folder), "invite"), nil, 0o600))
	listLeftovers(s.dir(folder))
	if err := errors.Join(err, os.WriteFile(mine, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if s.forget(folder) == nil {
		t.Error("the folder was deleted with the user's file")
	}
	if err := errors.Join(os.Remove(mine), s.forget(folder)); err != nil {
		t.Error(err)
	}
}
