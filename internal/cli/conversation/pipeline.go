package conversation

import (
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// isFedByACommand reports whether in is a pipe that another command has open for writing, as in a shell's pipeline. The programs
// that have started this one do not count, since they often leave a pipe open and never use it. Only Linux can tell.
func isFedByACommand(in io.Reader) bool {
	file, isFile := in.(*os.File)
	if !isFile {
		return false
	}
	pipe, err := file.Stat()
	if err != nil || pipe.Mode()&os.ModeNamedPipe == 0 {
		return false
	}
	ancestors := make(map[string]bool)
	for pid := strconv.Itoa(os.Getpid()); pid != "" && !ancestors[pid]; pid = procField("/proc/"+pid+"/status", "PPid") {
		ancestors[pid] = true
	}
	name, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, path := range descriptors {
		if ancestors[strings.Split(path, "/")[2]] {
			continue
		}
		// The link is read first, since following one that leads to a file on a dead disk could hang.
		if target, _ := os.Readlink(path); target != name {
			continue
		}
		other, err := os.Stat(path)
		flags, _ := strconv.ParseInt(procField(strings.Replace(path, "/fd/", "/fdinfo/", 1), "flags"), 8, 64)
		if err == nil && os.SameFile(pipe, other) && flags&int64(os.O_WRONLY|os.O_RDWR) != 0 {
			return true
		}
	}
	return false
}

// procField returns the value of a field in one of the files of /proc, or "" if it cannot be read.
func procField(path, name string) string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if value, found := strings.CutPrefix(line, name+":"); found {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
