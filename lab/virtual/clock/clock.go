//go:build linux

// Package clock gives a process a virtual clock, which moves only while all its goroutines wait, and only as far
// as one of them, the driver, allows. The product's source knows nothing of it.
//
// A program has that clock if it was built by the Recipe. It must be started with GOMAXPROCS=1. It is never preempted,
// and draws all its randomness from a seed. A system call stops the whole process and takes no time, and package net opens no socket.
package clock

import (
	_ "embed"
	"fmt"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/twin"
)

const (
	// Epoch is the time at which every virtual clock starts, since 1970: the first moment of 2030.
	Epoch = 1893456000 * time.Second
	// Grain is the precision of timers, which fire at its multiples. Real ones are about as late.
	Grain = 250 * time.Microsecond

	seedVar = "KESTREL_VIRTUAL_SEED"
)

//go:embed runtime.go.txt
var runtimeSource string

//go:embed sysrand.go.txt
var sysrandSource string

// runBefore is set by the runtime of a program that has a virtual clock, and is nil in any other.
//
//go:linkname runBefore
var runBefore func(fromNs, limitNs int64) (nextNs int64)

// IsVirtual reports whether this process has a virtual clock.
func IsVirtual() bool { return runBefore != nil }

// Now returns the time since 1970.
func Now() time.Duration { return time.Duration(time.Now().UnixNano()) }

// RunBefore moves the clock on to from, and then lets the other goroutines run until all wait for limit or later. It
// returns when the next timer is due. Only the driver calls it.
func RunBefore(from, limit time.Duration) (next time.Duration) {
	return time.Duration(runBefore(int64(from), int64(limit)))
}

// SeedSetting returns the entry of a process's environment that seeds its randomness.
func SeedSetting(seed uint64) string { return fmt.Sprintf("%s=%016x", seedVar, seed) }

// Recipe builds a program that has a virtual clock.
func Recipe() twin.Recipe {
	const hideMachine = `if len(name) > 6 && (name[:6] == "/proc/" || name[:5] == "/sys/") { return nil, &PathError{"open", name, syscall.ENOENT} }`
	alwaysWait := fmt.Sprintf("if trap == %d { a6 &^= %d }", unix.SYS_PREADV2, unix.RWF_NOWAIT)
	return twin.Recipe{
		Name:  "virtual/clock",
		Added: map[string]string{"runtime/virtual.go": runtimeSource, "crypto/internal/sysrand/virtual.go": sysrandSource},
		Edits: []twin.Edit{
			{Path: "runtime/time_nofake.go", Before: "var faketime int64", After: "var faketime int64 = virtualEpochNs"},
			{Path: "runtime/time_nofake.go", Before: "return nanotime1()", After: "return faketime"},
			{Path: "runtime/time.go", Before: "return time_now()", After: "return virtualNow()"},
			{Path: "runtime/time.go", Before: "return nanotime()\n", After: "return virtualNano()\n"},
			{Path: "runtime/proc.go", Before: "beforeIdle(now, pollUntil)", After: "virtualIdle(pollUntil)"},
			// The monitor thread would preempt goroutines by the machine's time, and let others run during a system call.
			{Path: "runtime/proc.go", Before: "newm(sysmon, nil, -1)", After: ""},
			// Without these locks the process never needs a second thread, which would have randomness of its own.
			{Path: "runtime/proc.go", Before: "\tlockOSThread()\n\n\tif mp != &m0", After: "\tif mp != &m0"},
			{Path: "runtime/proc.go", Before: "needUnlock = false\n\tunlockOSThread()", After: "needUnlock = false"},
			{Path: "runtime/rand.go", Before: "globalRand.state.Init(*seed)", After: "virtualSeed(seed); globalRand.state.Init(*seed)"},
			{Path: "crypto/internal/sysrand/rand.go", Before: "err := read(b)", After: "err := readSeeded(b)"},
			// A real socket would not keep virtual time, and could reach the machine's own network.
			{Path: "net/hook_unix.go", Before: "= syscall.Socket", After: "= func(int, int, int) (int, error) { return -1, syscall.ENETDOWN }"},
			// The lab's only links are those by which it hides its folders' real names.
			{Path: "path/filepath/path.go", Before: "return evalSymlinks(path)", After: "_, err := os.Stat(path); return Clean(path), err"},
			// Libraries read the machine's load and free memory there, which no two runs would find the same.
			{Path: "os/file_unix.go", Before: "setSticky := false", After: hideMachine + "; setSticky := false"},
			// A read that is asked not to wait would succeed or fail by what the machine happens to have cached.
			{Path: "syscall/syscall_linux.go", Before: "var errno uintptr\n\tr1, r2, errno =", After: alwaysWait + "; var errno uintptr; r1, r2, errno ="},
			// All the nodes would wait for one node's flush, and no run cuts the machine's power.
			{Path: "internal/poll/fd_fsync_posix.go", Before: "return syscall.Fsync(fd.Sysfd)", After: "_ = syscall.Fsync; return nil"},
		},
	}
}
