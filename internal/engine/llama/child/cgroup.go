package child

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// spareInControlGroups returns how much more memory this process can take while leaving 5% of the limit of each of its control
// groups free. In a container or a service, that limit is reached before the machine's RAM is. The argument is the root of
// the file system. Only version 2 of Linux's control groups is understood.
func spareInControlGroups(root fs.FS) int64 {
	const mount = "sys/fs/cgroup"
	spareBytes := int64(math.MaxInt64)
	own := fieldOf(root, "proc/self/cgroup", "0::")
	for dir := path.Join(mount, own); own != "" && strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
		number := func(file, prefix string) int64 {
			n, _ := strconv.ParseInt(fieldOf(root, path.Join(dir, file), prefix), 10, 64) // No limit, or no such file, gives zero.
			return n
		}
		if limit := number("memory.max", ""); limit > 0 {
			reclaimable := number("memory.stat", "active_file ") + number("memory.stat", "inactive_file ")
			spareBytes = min(spareBytes, limit-limit/20-number("memory.current", "")+reclaimable)
		}
	}
	return spareBytes
}

// fieldOf returns the rest of the first line in a file that begins with prefix, or "" if there is none.
func fieldOf(root fs.FS, file, prefix string) string {
	text, _ := fs.ReadFile(root, file)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			return strings.TrimSpace(rest)
		}
	}
	return ""
}
