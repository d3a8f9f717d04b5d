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
// the file system.
func spareInControlGroups(root fs.FS) int64 {
	spareBytes := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for _, version := range []struct{ marker, mount, limit, usage, totals string }{
		{"0::", "sys/fs/cgroup", "memory.max", "memory.current", ""},
		{":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"},
	} {
		_, own, _ := strings.Cut(string(groups), version.marker)
		own, _, _ = strings.Cut(own, "\n")
		for dir := path.Join(version.mount, own); own != "" && strings.HasPrefix(dir, version.mount); dir = path.Dir(dir) {
			number := func(file, prefix string) int64 {
				n, _ := strconv.ParseInt(fieldOf(root, path.Join(dir, file), prefix), 10, 64) // No limit, or no such file, gives zero.
				return n
			}
			// Version 1 writes a huge number for no limit.
			if limit := number(version.limit, ""); limit > 0 && limit < 1<<60 {
				reclaimable := number("memory.stat", version.totals+"active_file ") + number("memory.stat", version.totals+"inactive_file ")
				spareBytes = min(spareBytes, limit-limit/20-number(version.usage, "")+reclaimable)
			}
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
