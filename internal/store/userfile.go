package store

import (
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
)

// drivePatience is how long one call on a user's file may take, before its drive counts as away. It lets a sleeping disk spin up.
const drivePatience = 15 * time.Second

// A userDrive reaches some of the user's files, with a time limit. Once a call is overdue, all fail with ctxtime.ErrStalled until that
// one has returned. The zero value is ready for concurrent use.
type userDrive struct{ ctxtime.Guard }

func (d *userDrive) stat(path string) (fs.FileInfo, error) {
	return ctxtime.Within(&d.Guard, drivePatience, func() (fs.FileInfo, error) { return os.Stat(path) })
}

// statAll describes some files, with nil for each that is missing or cannot be looked at.
func (d *userDrive) statAll(paths []string) []fs.FileInfo {
	infos := make([]fs.FileInfo, len(paths))
	for i, path := range paths {
		infos[i], _ = d.stat(path) // It is nil after an error.
	}
	return infos
}

func (d *userDrive) open(path string) (userFile, error) {
	f, err := durable.AwaitDescriptors(func() (*os.File, error) {
		return ctxtime.Within(&d.Guard, drivePatience, func() (*os.File, error) { return os.Open(path) })
	})
	return userFile{f, d}, err
}

// A userFile is a file on a userDrive that is open for reading.
type userFile struct {
	*os.File
	drive *userDrive
}

func (f userFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.drive.ReadAt(drivePatience, f.File, p, offset)
}

func (f userFile) Close() error {
	f.drive.Close(drivePatience, f.File)
	return nil
}

// IsAmongFiles reports whether path leads to the same file as one of the others. It gives up on their drive if that does not answer.
func IsAmongFiles(path string, others []string) bool {
	if _, err := os.Stat(path); err != nil {
		return false
	}
	found, _ := ctxtime.Within(new(ctxtime.Guard), lookPatience, func() (bool, error) {
		return slices.ContainsFunc(others, func(other string) bool { return durable.SameFile(path, other) }), nil
	})
	return found
}

// IsServed reports whether a running seed or donor of any data folder has marked a file as one that it serves. See mark.go.
func IsServed(path string) bool {
	f, err := durable.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return hasMark(f, firstMark, math.MaxInt64)
}
