package chatter_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAConversationFromAGapInTheRecordDoesNotChangeVersions(t *testing.T) {
	t.Parallel()
	t.Run("stopped", func(t *testing.T) { testGaps(t, true) })
	t.Run("running", func(t *testing.T) { testGaps(t, false) })
}

// copyLive copies a running node's folder, and begins again if a temporary file is renamed under it.
func copyLive(to, from string) error {
	for {
		err := os.CopyFS(to, os.DirFS(from))
		if !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), ".tmp") {
			return err
		}
		if err := os.RemoveAll(to); err != nil {
			return err
		}
	}
}

// testGaps tries each kind of gap, on a chatter that is backed up while it is stopped, or while it runs.
func testGaps(t *testing.T, stopped bool) {
	for _, gap := range []string{"restore", "upgrade", "full disk", "restore in place", "restore of the record"} {
		t.Run(gap, func(t *testing.T) {
			u := newUser(t, nodetest.New(t), node.Config{})
			u.pull(u.model)
			answer(t, u.Chatter, u.model, 0, talk("earlier"))
			if stopped {
				u.Close()
			}
			dir := filepath.Dir(filepath.Dir(u.libraryFiles("*")[0]))
			backup := t.TempDir()
			must(0, copyLive(backup, dir))(t)
			replies := filepath.Join(dir, "replies")
			if gap == "full disk" { // Nothing can be saved while a file has the folder's name.
				must(0, os.Rename(replies, replies+".away"))(t)
				must(0, os.WriteFile(replies, nil, 0o600))(t)
			}
			if stopped {
				u.restart()
			}
			reply, old := answer(t, u.Chatter, u.model, 0, talk("one"))
			if stopped || gap != "restore in place" { // After a kill, a stop cannot be what shows the restore.
				u.Close()
			}
			switch gap {
			case "restore":
				must(0, os.RemoveAll(dir))(t)
				must(0, os.CopyFS(dir, os.DirFS(backup)))(t)
			case "restore in place":
				for _, saved := range must(filepath.Glob(filepath.Join(backup, "[cr]*", "*")))(t) {
					must(0, os.WriteFile(filepath.Join(dir, saved[len(backup):]), must(os.ReadFile(saved))(t), 0o600))(t)
				}
			case "restore of the record":
				must(0, os.RemoveAll(replies))(t)
				must(0, os.CopyFS(replies, os.DirFS(filepath.Join(backup, "replies"))))(t)
			case "full disk":
				must(0, os.Remove(replies))(t)
				must(0, os.Rename(replies+".away", replies))(t)
			case "upgrade":
				must(0, os.RemoveAll(replies))(t)
				must(0, os.RemoveAll(filepath.Join(dir, "continuity")))(t)
			}
			u.restart()
			example := talk("two", "A made-up example.", "go on")
			answer(t, u.Chatter, u.model, 0, talk("three", "Another example.", "go on"))
			newest := replaceModel(t, u.swarm, u.Chatter)
			u.restart()
			expectDoubt(t, u.Chatter, u.model, talk("one", reply, "go on"), old, newest)
			if _, got := answer(t, u.Chatter, chatter.Continuing(old), 0, talk("one", reply, "go on")); got != old {
				t.Errorf("the reply is from %s, want %s", got, old)
			}

			for _, path := range must(filepath.Glob(filepath.Join(dir, "unrecorded", "*")))(t) {
				end := must(time.Parse(time.RFC3339, string(must(os.ReadFile(path))(t))))(t)
				must(0, os.WriteFile(path, []byte(end.AddDate(0, 0, -8).Format(time.RFC3339)), 0o600))(t)
			}
			if _, got := answer(t, u.Chatter, u.model, 0, example); got != newest {
				t.Errorf("eight days later, a made-up example is answered by %s, want %s", got, newest)
			}
		})
	}
}

func TestARestoreCastsDoubtOnAVersionThatWasAlreadyReplaced(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	_, old := answer(t, u.Chatter, u.model, 0, talk("earlier"))
	newest := replaceModel(t, u.swarm, u.Chatter)
	u.pull(u.model)
	u.Close()
	backup := t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(u.cfg.DataDir)))(t)
	u.restart()
	reply, _ := answer(t, u.Chatter, chatter.Continuing(old), 0, talk("one"))
	u.cfg.DataDir = backup
	u.restart()
	expectDoubt(t, u.Chatter, u.model, talk("one", reply, "go on"), old, newest)
}

func TestARestoreCastsDoubtOnAnotherSwarmsModel(t *testing.T) {
	t.Parallel()
	first := nodetest.New(t)
	second := nodetest.New(t)
	other := replaceModel(t, second, second.StartChatter(node.Config{}))
	u := newUser(t, first, node.Config{})
	answer(t, u.Chatter, u.model, 0, talk("earlier"))
	u.Close()
	backup := t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(u.cfg.DataDir)))(t)
	u.restart()
	reply, _ := answer(t, u.Chatter, u.model, 0, talk("one"))
	u.cfg.DataDir = backup
	u.swarm = second
	for range 2 {
		u.restart()
		expectDoubt(t, u.Chatter, u.model, talk("one", reply, "go on"), other)
	}
}

func TestARestoreCastsDoubtOnAVersionThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.publishOther("used", 1)
	u.publishOther("used", 2)
	answer(t, u.Chatter, "used", 0, talk("earlier"))
	u.Close()
	backup := t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(u.cfg.DataDir)))(t)
	u.restart()
	u.publishOther("later", 3)
	reply, old := answer(t, u.Chatter, "later", 0, talk("one"))
	u.publishOther("later", 4)
	u.cfg.DataDir = backup
	for _, copiedAgain := range []bool{false, false, true} {
		if copiedAgain {
			u.Close()
			u.cfg.DataDir = t.TempDir()
			must(0, os.CopyFS(u.cfg.DataDir, os.DirFS(backup)))(t)
		}
		u.restart()
		fresh, newest := answer(t, u.Chatter, "later", 0, talk("two"))
		answer(t, u.Chatter, "later", 0, talk("two", fresh, "go on"))
		if err := expectDoubt(t, u.Chatter, "later", talk("one", reply, "go on"), newest); !strings.Contains(err.Error(), old) {
			t.Errorf("the error does not name %s: %v", old, err)
		}
		for _, unchanged := range []string{"used", u.model} {
			answer(t, u.Chatter, unchanged, 0, talk("three", "A made-up example.", "go on"))
		}
	}
}

func TestAFolderThatIsCopiedAtEachStartTakesExamplesForAnUnchangedModel(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	replaceModel(t, u.swarm, u.Chatter)
	u.Close()
	image := u.cfg.DataDir
	u.cfg.DataDir = t.TempDir()
	must(0, os.CopyFS(u.cfg.DataDir, os.DirFS(image)))(t)
	u.restart()
	answer(t, u.Chatter, u.model, 0, talk("one", "A made-up example.", "go on"))
}
