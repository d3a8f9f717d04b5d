package node

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// A link or a mount can lead two donors to one folder of slices, and one may be stopped while the other deletes. So a donor
// leaves two things there. The mark holds the path of its own folder. The claim is an empty file that is named for its key, for
// those who cannot look at that path. The donor's own folder has a file of the same name, so that the claim stays
// its own if the key is lost. Claims count only while the mark is there, so the owner has just one file to delete.

const (
	claimPrefix = ".donor-"
	// insideSuffix ends a claim on a folder that was no link or mount. If another such folder has that claim, it is a copy.
	insideSuffix = ".inside"
)

func donorMarkPath(dir string) string { return filepath.Join(dir, SlicesDir, store.DonorMark) }

// readDonorMark returns the text of the mark, and whether there is one. It opens no link and no named pipe.
func readDonorMark(dir string) (text string, found bool) {
	info, err := os.Lstat(donorMarkPath(dir))
	if err != nil || !info.Mode().IsRegular() {
		return "", err == nil
	}
	raw, _ := os.ReadFile(donorMarkPath(dir)) // The claims count even if the mark cannot be read.
	return string(raw), true
}

// ownClaim returns the claim for the key of the donor in dir, without insideSuffix, or "" if it has no key.
func ownClaim(dir string) string {
	key, err := ReadKey(dir)
	if err != nil {
		return ""
	}
	return claimPrefix + hex.EncodeToString(key[len(key)-16:]) // A private key ends with its public key.
}

// claimsOn returns the claims in the folder of slices of the donor in dir: its own, and those of others.
func claimsOn(dir string) (ours, others []string) {
	var names []string
	// Nothing is deleted from a folder that cannot be listed.
	_ = store.VisitNames(filepath.Join(dir, SlicesDir), func(name string) {
		if strings.HasPrefix(name, claimPrefix) {
			names = append(names, name)
		}
	})
	slices.Sort(names)
	current := ownClaim(dir)
	for _, name := range names {
		claim := strings.TrimSuffix(name, insideSuffix)
		if _, err := os.Lstat(filepath.Join(dir, claim)); err == nil || claim == current {
			ours = append(ours, name)
		} else {
			others = append(others, name)
		}
	}
	return ours, others
}

// slicesAreInside reports whether the folder of slices is an ordinary one within dir.
func slicesAreInside(dir string) bool {
	path := filepath.Join(dir, SlicesDir)
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && !store.MayBeMounted(path)
}

// hasClaimFromDrive reports whether an ordinary folder of slices has the claim that its donor made on a link or a mount. It
// has then been copied from there.
func hasClaimFromDrive(dir string) bool {
	ours, _ := claimsOn(dir)
	return slicesAreInside(dir) && slices.ContainsFunc(ours, func(claim string) bool { return !strings.HasSuffix(claim, insideSuffix) })
}

// claimSlices marks the slices of the donor in dir as its own. If that fails, the next start tries again.
func claimSlices(dir string) {
	if claim := ownClaim(dir); claim != "" {
		durable.CreateEmpty(filepath.Join(dir, claim))
		if slicesAreInside(dir) {
			claim += insideSuffix
		}
		durable.CreateEmpty(filepath.Join(dir, SlicesDir, claim))
	}
	_, others := claimsOn(dir)
	removeMarks(dir, others)
	store.MarkDonated(filepath.Join(dir, SlicesDir))
	path, err := filepath.Abs(dir)
	if marked, _ := readDonorMark(dir); err == nil && marked != path {
		_ = durable.WriteFile(donorMarkPath(dir), []byte(path), 0o600) // That replaces a link, and does not follow it.
	}
}

// ReleaseSlices frees the folder of slices of the donor in dir for any other node. The caller must have passed CheckOwnSlices.
func ReleaseSlices(dir string) {
	ours, others := claimsOn(dir)
	removeMarks(dir, slices.Concat([]string{store.DonorMark}, ours, others))
}

// CheckOwnSlices returns an error if the donor in dir would use the folder of slices of another donor, which may be stopped.
func CheckOwnSlices(dir string) error {
	other, marked := readDonorMark(dir)
	if !marked || (!seesOtherDonor(dir, other) && !claimedByOther(dir, other)) {
		return nil
	}
	return fmt.Errorf("%w as %s, and each would delete the other's; have that link or mount lead to a folder of its own, "+
		"or delete %s if the donor that last ran in %.200q, perhaps in another container or on another machine, is not used any more",
		store.ErrShared, filepath.Join(dir, SlicesDir), donorMarkPath(dir), other)
}

// seesOtherDonor reports whether the folder other has another donor, whose slices are in the same place as those of dir.
func seesOtherDonor(dir, other string) bool {
	if !filepath.IsAbs(other) || !durable.SameFile(filepath.Join(other, SlicesDir), filepath.Join(dir, SlicesDir)) {
		return false
	}
	// A folder with no key has no donor in it, and one with our key is our own or a copy of it.
	theirs := ownClaim(other)
	return theirs != "" && theirs != ownClaim(dir)
}

// claimedByOther reports whether the marked slices of the donor in dir are another's. The mark names the folder marked.
func claimedByOther(dir, marked string) bool {
	ours, others := claimsOn(dir)
	switch {
	case len(ours) > 0:
		return false
	case slicesAreInside(dir):
		return slices.ContainsFunc(others, func(claim string) bool { return !strings.HasSuffix(claim, insideSuffix) })
	case len(others) > 0:
		return true
	}
	// An earlier version left only the path.
	hasOurKey := ownClaim(dir) != "" && ownClaim(marked) == ownClaim(dir)
	return filepath.IsAbs(marked) && !durable.SameFile(marked, dir) && !hasOurKey
}

// An ownerCheck repeats CheckOwnSlices whenever a drive or a link has put another folder in the place of a donor's slices.
type ownerCheck struct {
	dir string

	mu sync.Mutex
	// folder is the one that was checked at checkedAt, and err is the result.
	folder    durable.FileID
	checkedAt time.Time
	err       error
}

func (c *ownerCheck) check() error {
	// A check lists the whole folder, so it is not repeated for each deletion. A failed one expires, since the owner may delete the mark.
	const life = 5 * time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	folder := durable.IDOf(filepath.Join(c.dir, SlicesDir))
	if folder != c.folder || (c.err != nil && time.Since(c.checkedAt) > life) {
		c.folder = folder
		c.checkedAt = time.Now()
		c.err = CheckOwnSlices(c.dir)
	}
	return c.err
}
