package chatter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

	u.pull(u.model)
	file = s.File
	must(0, os.WriteFile(file, published, 0o600))(t)
	wantSpared("newer, unpublished")
}

func TestAnExportKeepsItsNameWhileItDownloads(t *testing.T) {
	t.Parallel()
	for _, rival := range []string{"move", "import"} {
		t.Run(rival, func(t *testing.T) {
			u := newUser(t, nodetest.New(t), node.Config{})
			_, otherFile := u.publishOther("other", 1)
			u.pull("other")
			dir := t.TempDir()
			path := filepath.Join(dir, "mine.gguf")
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
			must(0, os.WriteFile(path, must(os.ReadFile(otherFile))(t), 0o600))(t)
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

func TestAnExportReplacesNoModelButItsOwn(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	own := must(os.ReadFile(s.File))(t)
	tuned := bytes.Clone(own)
	tuned[len(tuned)-100] ^= 1
	for name, c := range map[string]struct {
		old      []byte
		replaced bool
	}{
		"a fine-tune of the same size and header": {tuned, false},
		"a shorter model":                         {own[:len(own)/2], false},
		"an unfinished move":                      {append(make([]byte, 100), tuned[100:]...), false},
		"this very version":                       {own, true},
		"no model":                                {[]byte("some notes"), true},
		"an empty file":                           {nil, true},
	} {
		for way, export := range map[string]func(path string) (chatter.Exported, error){
			"directly": func(path string) (chatter.Exported, error) { return u.Export(t.Context(), u.model, path) },
			"from a service that cannot see the folder": func(path string) (chatter.Exported, error) {
				return chatter.ReceiveExport(path, func(sink chatter.ExportSink) (chatter.Exported, error) {
					must(0, sink.Begin([]string{path}))(t)
					return chatter.Exported{}, sink.Write(chatter.ExportPiece{Data: own})
				})
			},
		} {
			path := filepath.Join(t.TempDir(), "model.gguf")
			must(0, os.WriteFile(path, c.old, 0o600))(t)
			want := c.old
			if c.replaced {
				want = own
			}
			if _, err := export(path); (err == nil) != c.replaced || !bytes.Equal(must(os.ReadFile(path))(t), want) {
				t.Errorf("an export %s over %s gave %v, or left the wrong bytes", way, name, err)
			}
		}
	}
}

func TestAnOldImportExcusesNoExportOverWhatHasTakenItsName(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	_, other := u.publishOther("other", 1)
	_, path := copyInto(t, "models", u.swarm.File)
	must(u.Import(t.Context(), u.model, path))(t)
	must(0, os.WriteFile(path+".new", must(os.ReadFile(other))(t), 0o600))(t)
	must(0, os.Chtimes(path+".new", time.Time{}, time.Now().Add(time.Minute)))(t)
	must(0, os.Rename(path+".new", path))(t)
	if _, err := u.Export(t.Context(), u.model, path); err == nil {
		t.Error("the other model's file was replaced")
	}
}

func TestAnExportGoesToALinksTargetAndToNoFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, os.Symlink("drive/model.gguf", filepath.Join(dir, "link")))(t)
	must(0, os.Symlink("circle", filepath.Join(dir, "circle")))(t)
	for name, want := range map[string]string{"plain": "plain", "link": "drive/model.gguf", "new/": "", "new/.": "", "circle": ""} {
		got, err := chatter.ExportPath(dir + "/" + name)
		if (err != nil) != (want == "") || (err == nil && got != dir+"/"+want) {
			t.Errorf("%s gave %q and %v", name, got, err)
		}
	}
}
