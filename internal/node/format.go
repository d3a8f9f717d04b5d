package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// FolderFormat is the version of the layout of a node's data folder. Raise it when older builds could no longer use
// the folder, would delete what this one keeps, or would take a file for something else.
//
//	1   one swarm's library beside the slices; such a folder has no mark
//	2   a volunteer has a folder for each swarm (see package swarmdir)
//	3   kept versions are recorded beside the slices, and a key's file may only point to the key
//
// The number only keeps older builds from using a newer folder. The code that upgrades a folder ignores it and looks
// at the files themselves, so that it can resume after a crash.
const FolderFormat = 3

// formatPrefix begins the name of the file that records a folder's format. The number is in the name because a
// name survives damage to a file's contents, and an empty file fits on a full disk.
const formatPrefix = "format-"

// CheckFormat returns an error if a newer build has used a node's folder.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return fmt.Errorf("reading the data folder: %w", err)
	}
	for _, entry := range entries {
		number, isMark := strings.CutPrefix(entry.Name(), formatPrefix)
		format, err := strconv.Atoi(number)
		marksNewerFormat := isMark && err == nil && format > FolderFormat
		if marksNewerFormat {
			return fmt.Errorf("a newer kestrel has used %s, and left it in format %d, but this one reads only up to %d; "+
				"install the newer kestrel again, or choose another folder with --data", dir, format, FolderFormat)
		}
	}
	return nil
}

// markFormat returns an error if a newer build has used the folder, and otherwise records this build's format in it.
// The caller must have locked the folder, and must not have changed anything in it yet.
func markFormat(dir string) error {
	if err := CheckFormat(dir); err != nil {
		return err
	}
	mark := filepath.Join(dir, formatPrefix+strconv.Itoa(FolderFormat))
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	// A folder that takes no empty file takes nothing else either, and a node can still run from it. So failures are ignored.
	durable.CreateEmpty(mark)
	_ = durable.SyncDir(dir)
	return nil
}
