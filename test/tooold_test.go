//go:build unix

package test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The volunteers run real programs of protocols 8 to 10, on folders that those made. Their operator has upgraded.
func TestAProgramThatIsTooOldIsToldToUpgradeAndKeepsItsData(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"0c4d4d6", "9144a3cb", "82c33128"} {
		t.Run(commit, func(t *testing.T) { meetTooOld(t, commit) })
	}
}

func meetTooOld(t *testing.T, commit string) {
	const advice = "upgrade kestrel on this machine"
	old := filepath.Join(t.TempDir(), "kestrel")
	if out, err := exec.Command("../scripts/build-commit.sh", commit, old).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	r := unpack(t, "testdata/folders/"+commit+".tar.gz")
	donated := r.donor.sliceFiles(wire.Donor)
	fetched := r.chatter.sliceFiles(wire.Chatter)
	s := r.host(t)

	r.donor.program = old
	donor := r.donor.daemon("donate")
	eventually(t, "the donor's log says what to do", func() bool { return strings.Contains(donor.stderr.String(), advice) })
	r.chatter.program = old
	r.chatter.begin("status").fail(advice)
	r.chatter.beginChat().wantReply(r.want)
	s.awaitCopies(0, 0)

	donor.stop()
	r.donor.program = kestrel
	if upgraded := r.donor.daemon("donate"); upgraded.ID != donor.ID {
		t.Error("the donor has a new identity")
	}
	s.awaitCopies(1, 1)
	r.donor.wantSameFiles(wire.Donor, donated)
	r.chatter.program = kestrel
	r.chatter.beginChat().wantReply(r.want)
	r.chatter.wantSameFiles(wire.Chatter, fetched)
}
