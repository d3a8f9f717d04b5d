//go:build linux

package link

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// A node's bell is a named pipe that wakes it. The arbiter writes a byte to it when the node
// has notices, which spares the node any timer of its own.

func bellPath(dir string, id int) string { return filepath.Join(dir, "bell-"+strconv.Itoa(id)) }

// createBell makes a node's bell and returns the descriptor that rings it. It
// is open for reading too, so that ringing works whether or not the node runs.
func createBell(dir string, id int) (fd int, err error) {
	path := bellPath(dir, id)
	err = unix.Mkfifo(path, 0o600)
	if err == nil {
		fd, err = unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return 0, fmt.Errorf("making %s: %w", path, err)
	}
	return fd, nil
}

// ringBell wakes a node by writing a byte to its named pipe. It never blocks, and fails only if the pipe is already full.
func ringBell(fd int) { _, _ = unix.Write(fd, []byte{0}) }

// listen calls rung at once, and after each ring of the bell until it is closed.
func listen(bell *os.File, rung func()) error {
	raw, err := bell.SyscallConn()
	if err != nil {
		return err
	}
	var rings [4 << 10]byte
	heard := len(rings) // An earlier process may have left bytes in the pipe.
	return raw.Read(func(fd uintptr) (done bool) {
		// Each ring wakes the poller whether or not the last was read, so the
		// pipe is emptied only often enough that it never fills.
		heard++
		if heard > len(rings)/2 {
			heard = 0
			_, _ = unix.Read(int(fd), rings[:])
		}
		rung()
		return false
	})
}
