package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// FolderFormat numbers the layout of a node's folder. It rises when an older build could no longer use the folder.
//
//	1   one swarm's library beside the slices; such a folder has no mark
//	2   a volunteer has a folder for each swarm (see package swarmdir)
//
// The code that carries a folder over looks at the files themselves, and can resume after a crash.
// The number only keeps older builds out.
const FolderFormat = 2

// formatPrefix begins the name of the empty file that marks a folder's format. A name cannot rot, and fits on a full disk.
const formatPrefix = "format-"

// markFormat refuses a folder that a newer build has used, and otherwise marks it as this build's.
// The caller holds the folder's lock, and has yet to change anything in it.
func markFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return fmt.Errorf("reading the data folder: %w", err)
	}
	for _, entry := range entries {
		number, isMark := strings.CutPrefix(entry.Name(), formatPrefix)
		if format, err := strconv.Atoi(number); isMark && err == nil && format > FolderFormat {
			return fmt.Errorf("a newer kestrel has used %s, and left it in format %d, but this one reads only up to %d; "+
				"install the newer kestrel again, or choose another folder with --data", dir, format, FolderFormat)
		}
	}
	// A missing mark is no reason to withhold what is on the disk, and the next start tries again.
	_ = os.WriteFile(filepath.Join(dir, formatPrefix+strconv.Itoa(FolderFormat)), nil, 0o600)
	return nil
}
