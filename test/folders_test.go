//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// testdata/folders has the data folders that real builds have left, as scripts/record-folders.sh archived them.
// Add an archive for each release. They name this path and this address, so only one test can use them at a time.
const (
	recordedDir     = "/tmp/kestrel-recorded-folders"
	recordedTracker = "127.0.0.1:24155"

	// firstFormatArchive is from before swarms had a root key. It is the only one that is not carried over.
	firstFormatArchive = "testdata/folders/a123d0f.tar.gz"
)

// A recording is a stopped swarm.
type recording struct {
	operator, donor, chatter, importer *machine
	want                               string // the reply to the usual prompt
}

func unpack(t *testing.T, archive string) recording {
	t.Helper()
	lock := flock.New(recordedDir+".lock", flock.SetPermissions(0o644))
	check(t, lock.Lock())
	t.Cleanup(func() {
		os.RemoveAll(recordedDir)
		lock.Close()
	})
	check(t, os.RemoveAll(recordedDir))
	check(t, os.Mkdir(recordedDir, 0o700))
	check(t, exec.Command("tar", "-xzf", archive, "-C", recordedDir).Run())
	at := func(name string) *machine {
		m := newMachine(t)
		m.data = filepath.Join(recordedDir, name)
		return m
	}
	return recording{at("operator"), at("donor"), at("chatter"), at("importer"), readRecorded(t, "reply.txt")}
}

func readRecorded(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(recordedDir, name))
	check(t, err)
	return string(text)
}

// host starts the recording's tracker and seed.
func (r recording) host(t *testing.T) *swarm {
	t.Helper()
	r.operator.daemon("host", "--listen", recordedTracker, "--new-swarm", "--unpaced")
	invite, err := catalog.ParseInvite(r.operator.run("invite"))
	check(t, err)
	return &swarm{t: t, operator: r.operator, invite: invite}
}

func TestRecordedFoldersAreCarriedOver(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/folders/*.tar.gz")
	check(t, err)
	for _, archive := range archives {
		if archive != firstFormatArchive {
			t.Run(filepath.Base(archive), func(t *testing.T) { carryOver(t, unpack(t, archive)) })
		}
	}
}

func carryOver(t *testing.T, r recording) {
	donated := r.donor.sliceFiles(wire.Donor)
	donorID, err := node.Identity(filepath.Join(r.donor.data, wire.Donor.String()))
	check(t, err)
	r.chatter.beginChat("--offline").wantReply(r.want)
	r.importer.beginChat("--offline").wantReply(r.want)
	wantWords(t, r.chatter.run("list", "--offline"), "kept")

	s := r.host(t)
	if donor := r.donor.daemon("donate"); donor.ID != donorID { // its disk is in its settings, and its invite is a named one
		t.Error("the donor has a new identity")
	}
	s.awaitCopies(1, 1)
	r.donor.wantSameFiles(wire.Donor, donated)
	for role, m := range map[wire.Role]*machine{wire.Chatter: r.chatter, wire.Donor: r.donor, wire.Seed: r.operator, wire.Tracker: r.operator} {
		_, err := os.Stat(filepath.Join(m.data, role.String(), fmt.Sprint("format-", node.FolderFormat)))
		check(t, err)
	}
	wantWords(t, r.donor.run("config", "max-upload"), "20Mbit")
	for _, name := range []string{"invite.txt", "named-invite.txt"} {
		newMachine(t).beginChat("--join", strings.TrimSpace(readRecorded(t, name))).wantReply(r.want)
	}

	// The signing key and the root key still work, and so does the name of the invite.
	second := generate(t, 2)
	r.operator.run("rotate-key")
	r.operator.run("publish", second, "--name", "second")
	s.awaitCatalog()
	r.chatter.begin("run", "--max-tokens", "3", "second", prompt).wantReply(reference(t, second, prompt, 3))
	r.operator.run("invite", "--revoke", "anna", "--leave-open")
	s.awaitCopies(0, 0)
}

func TestFirstFormatFoldersAreToldWhatToDoAndThatWorks(t *testing.T) {
	t.Parallel()
	r := unpack(t, firstFormatArchive)
	operatorDir := filepath.Join(r.operator.data, "operator")
	for _, command := range [][]string{{"host"}, {"invite"}, {"status"}, {"init", recordedTracker}} {
		r.operator.begin(command...).fail("older kestrel", "Rename the folder "+operatorDir, "kestrel init")
	}
	r.chatter.beginChat().fail("older kestrel", "kestrel join")
	r.donor.begin("donate").fail("older kestrel", "kestrel join")
	pulled := r.chatter.sliceFiles(wire.Chatter)

	check(t, os.Rename(operatorDir, operatorDir+".old"))
	r.operator.run("init", recordedTracker)
	r.operator.run("publish", filepath.Join(recordedDir, "tiny.gguf"), "--name", model, "--chunk", "1000")
	s := r.host(t)
	s.awaitCatalog()
	r.chatter.run("join", s.invite.String())
	r.chatter.beginChat().wantReply(r.want)
	r.chatter.wantSameFiles(wire.Chatter, pulled)

	donated := r.donor.sliceFiles(wire.Donor)
	r.donor.run("join", s.invite.String())
	r.donor.daemon("donate")
	// With every slice already, it can be given no trial, so its probation takes ten minutes.
	s.await("the donor is on probation", func(status wire.Status) bool { return status.Newcomers == 1 })
	r.donor.wantSameFiles(wire.Donor, donated)
}
