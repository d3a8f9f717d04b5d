//go:build linux

package link

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// Each node has a wake-up pipe, which is a named pipe. The arbiter writes a byte to it when the node
// has notices, which spares the node any timer of its own.

func wakePipePath(dir string, id int) string { return filepath.Join(dir, "wake-"+strconv.Itoa(id)) }

// createWakePipe makes the named pipe that wakes a node, and returns a descriptor to write to.
// That is open for reading too, so that writing works whether or not the node runs.
func createWakePipe(dir string, id int) (fd int, err error) {
	path := wakePipePath(dir, id)
	err = unix.Mkfifo(path, 0o600)
	if err == nil {
		fd, err = unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return 0, fmt.Errorf("making %s: %w", path, err)
	}
	return fd, nil
}

// wake wakes a node by writing a byte to its named pipe. It never blocks, and fails only if the pipe is already full.
func wake(fd int) { _, _ = unix.Write(fd, []byte{0}) }

// listen calls woken at once, and again after each byte that is written to the wake-up pipe, until that is closed.
func listen(wakePipe *os.File, woken func()) error {
	raw, err := wakePipe.SyscallConn()
	if err != nil {
		return err
	}
	var discard [4 << 10]byte
	heard := len(discard) // An earlier process may have left bytes in the pipe.
	return raw.Read(func(fd uintptr) (done bool) {
		// Each byte wakes the poller whether or not the last was read, so the
		// pipe is emptied only often enough that it never fills.
		heard++
		if heard > len(discard)/2 {
			heard = 0
			_, _ = unix.Read(int(fd), discard[:])
		}
		woken()
		return false
	})
}
