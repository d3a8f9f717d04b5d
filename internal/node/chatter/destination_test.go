package chatter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAnExportSparesAnotherModelsPublishedFile(t *testing.T) {
	t.Parallel()
	var cfg node.Config
	s := nodetest.Publish(t, nodetest.New(t).File, publish.Options{Name: "first", ChunkBytes: 500}, func(seed *node.Config) {
		cfg = node.Config{OperatorDir: seed.OperatorDir, SeedDir: seed.DataDir}
	})
	u := newUser(t, s, cfg)
	other, file := u.publishOther("other", 1)
	u.pull("other")
	published := must(os.ReadFile(file))(t)
	wantSpared := func(state string) {
		_, err := u.Export(t.Context(), u.model, file)
		if err == nil || !bytes.Equal(must(os.ReadFile(file))(t), published) {
			t.Fatalf("an export over a %s model's file gave %v", state, err)
		}
	}
	wantSpared("listed")
	u.withdraw(other)
	wantSpared("withdrawn")
	must(u.Export(t.Context(), u.model, s.File))(t)
}

func TestAnExportKeepsItsNameWhileItDownloads(t *testing.T) {
	t.Parallel()
	for _, rival := range []string{"move", "import"} {
		t.Run(rival, func(t *testing.T) {
			u := newUser(t, nodetest.New(t), node.Config{})
			_, otherFile := u.publishOther("other", 1)
			u.pull("other")
			dir, path := copyInto(t, "models", otherFile)
			if rival == "move" {
				must(0, os.Remove(path))(t)
			}
			u.swarm.Seed.SetPaused("the download takes a while")
			exported := make(chan error, 1)
			go func() {
				_, err := u.Export(t.Context(), u.model, path)
				exported <- err
			}()
			u.swarm.Await("the export to begin", func() bool { return len(must(filepath.Glob(filepath.Join(dir, "*.tmp")))(t)) > 0 })
			if rival == "move" {
				if _, err := u.Move(t.Context(), "other", path); err == nil || !strings.Contains(err.Error(), "in progress") {
					t.Errorf("a move to the name of a running export gave %v", err)
				}
				u.Close()
				<-exported
				return
			}
			must(u.Import(t.Context(), "other", path))(t)
			u.swarm.Seed.SetPaused("")
			if err := <-exported; err == nil || !strings.Contains(err.Error(), "has been imported") {
				t.Errorf("an export over a file that was imported meanwhile gave %v", err)
			}
		})
	}
}

func TestAnExportReplacesNoFileThatCameAfterItsStart(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "model.gguf")
	const theirs = "another program's"
	_, err := chatter.ReceiveExport(path, func(sink chatter.ExportSink) (chatter.Exported, error) {
		must(0, sink.Begin([]string{path}))(t)
		return chatter.Exported{}, os.WriteFile(path, []byte(theirs), 0o600)
	})
	if now := string(must(os.ReadFile(path))(t)); err == nil || now != theirs {
		t.Errorf("the export gave %v, and left %q", err, now)
	}
}
