package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// The folder of slices may be a drive's, and is another folder while that drive is not mounted. So each folder that may have
// private slices has a mark, which is an empty file that PrivateFile names. Privacy ends only when each marked folder has
// been seen without such slices.

// markPrefix begins the name of a mark.
const markPrefix = "private."

func hasMark(dir, mark string) bool {
	_, err := os.Stat(filepath.Join(dir, SlicesDir, mark))
	return err == nil
}

// marksIn returns the marks that the text of a PrivateFile names: those that the folder of slices has, and the others.
func marksIn(dir string, list []byte) (present, absent []string) {
	for word := range strings.FieldsSeq(string(list)) {
		switch {
		case !strings.HasPrefix(word, markPrefix) || word != filepath.Base(word):
		case hasMark(dir, word):
			present = append(present, word)
		default:
			absent = append(absent, word)
		}
	}
	return present, absent
}

// markSlices returns the mark of the chatter's folder of slices, and makes one if there is none. It returns "" if that fails.
// It moves nothing that PrivateFile has already.
func markSlices(dir string) (mark string) {
	path := filepath.Join(dir, PrivateFile)
	list, err := durable.ReadFile(path)
	if err != nil {
		return ""
	}
	if present, _ := marksIn(dir, list); len(present) > 0 {
		return present[0]
	}
	mark = markPrefix + rand.Text()
	_ = durable.Mkdir(filepath.Join(dir, SlicesDir), 0o700) // The folder is usually there.
	if durable.WriteFile(filepath.Join(dir, SlicesDir, mark), nil, 0o600) != nil {
		return ""
	}
	if durable.WriteFile(path, fmt.Appendf(list, "\n%s\n", mark), 0o600) != nil {
		removeMarks(dir, []string{mark})
		return ""
	}
	return mark
}

// markUnknownFolder has a PrivateFile of an earlier version name a mark that no folder has, if the folder of slices is empty.
// That may be a bare mount point, and once it has a mark of its own, nothing else would tell of the drive.
func markUnknownFolder(dir string) {
	path := filepath.Join(dir, PrivateFile)
	list, err := durable.ReadFile(path)
	if present, absent := marksIn(dir, list); err != nil || len(present)+len(absent) > 0 {
		return
	}
	if files, _ := store.Survey(filepath.Join(dir, SlicesDir)); len(files) == 0 {
		// If this fails, so does the making of the folder's own mark.
		_ = durable.WriteFile(path, fmt.Appendf(list, "\n%s%s\n", markPrefix, rand.Text()), 0o600)
	}
}

// unmarkSlices forgets the mark of a folder that has no private slices. If that fails, the next start tries again.
func unmarkSlices(dir string) {
	path := filepath.Join(dir, PrivateFile)
	list, _ := durable.ReadFile(path)
	present, _ := marksIn(dir, list)
	text := string(list)
	for _, mark := range present {
		text = strings.ReplaceAll(text, mark, "")
	}
	if len(present) > 0 && durable.WriteFile(path, []byte(text), 0o600) == nil {
		endMarks(dir, present)
	}
}

// endedMarksFile lists the latest marks that have been taken off a folder. A folder that has one is a copy from before that,
// and may still have private slices.
const endedMarksFile = "private-ended"

// maxEndedMarks is how many marks endedMarksFile keeps.
const maxEndedMarks = 256

func endedMarks(dir string) []string {
	text, _ := durable.ReadFile(filepath.Join(dir, endedMarksFile)) // There is none until privacy has ended once.
	return strings.Fields(string(text))
}

func lastEndedMark(dir string) string {
	if marks := endedMarks(dir); len(marks) > 0 {
		return marks[len(marks)-1]
	}
	return ""
}

func saveEndedMarks(dir string, marks []string) {
	text := strings.Join(marks[max(len(marks)-maxEndedMarks, 0):], "\n")
	_ = durable.WriteFile(filepath.Join(dir, endedMarksFile), []byte(text), 0o600) // Only a copy of the folder needs this.
}

// endMarks takes marks off a folder that has no private slices.
func endMarks(dir string, marks []string) {
	if len(marks) > 0 {
		removeMarks(dir, marks)
		saveEndedMarks(dir, append(endedMarks(dir), marks...))
	}
}

// returnedMarks returns the ended marks that the folder of slices has.
func returnedMarks(dir string) []string {
	present, _ := marksIn(dir, []byte(strings.Join(endedMarks(dir), "\n")))
	return present
}

// reviveMarks has PrivateFile name the returned marks again, and reports whether it has succeeded.
func reviveMarks(dir string) bool {
	returned := returnedMarks(dir)
	if len(returned) == 0 {
		return true
	}
	path := filepath.Join(dir, PrivateFile)
	list, err := durable.ReadFile(path)
	unreadable := err != nil && !errors.Is(err, fs.ErrNotExist)
	if unreadable || durable.WriteFile(path, fmt.Appendf(list, "\n%s\n", strings.Join(returned, "\n")), 0o600) != nil {
		return false
	}
	saveEndedMarks(dir, slices.DeleteFunc(endedMarks(dir), func(mark string) bool { return slices.Contains(returned, mark) }))
	return true
}

func removeMarks(dir string, marks []string) {
	for _, mark := range marks {
		_ = os.Remove(filepath.Join(dir, SlicesDir, mark)) // A mark that no list names does no harm.
	}
}
