//go:build linux

package netns

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
)

// ErrUnavailable reports a machine, or a user, that cannot make these networks.
var ErrUnavailable = errors.New("network namespaces are unavailable")

// A Namespace is a network stack of its own, held by one thread that lives in it.
type Namespace struct {
	thread int
	work   chan func()
}

// New returns an empty Namespace, or an error that wraps ErrUnavailable.
func New() (*Namespace, error) {
	ns := &Namespace{work: make(chan func())}
	made := make(chan error)
	go ns.runThread(made)
	if err := <-made; err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if err := ns.IP("link set lo up"); err != nil {
		ns.Close()
		return nil, err
	}
	return ns, nil
}

// runThread runs the thread that lives in the namespace. It never unlocks the thread, so the thread ends when runThread returns.
func (ns *Namespace) runThread(made chan<- error) {
	runtime.LockOSThread()
	ns.thread = syscall.Gettid()
	if ns.thread == syscall.Getpid() {
		// The main thread cannot end. Occupy it until another has been found.
		found := make(chan error)
		go ns.runThread(found)
		made <- <-found
		runtime.UnlockOSThread()
		return
	}
	err := syscall.Unshare(syscall.CLONE_NEWNET)
	made <- err
	if err != nil {
		return
	}
	for f := range ns.work {
		f()
	}
}

// Close removes the Namespace, and kills what runs in it.
func (ns *Namespace) Close() { close(ns.work) }

// Path returns a name by which another program can enter the namespace.
func (ns *Namespace) Path() string {
	return fmt.Sprintf("/proc/%d/task/%d/ns/net", syscall.Getpid(), ns.thread)
}

// Do calls f inside the namespace. Sockets that f itself opens stay there; the
// goroutines that it starts do not. Calls take turns, so f should not block.
func (ns *Namespace) Do(f func() error) error {
	done := make(chan error)
	ns.work <- func() { done <- f() }
	return <-done
}

// Start starts cmd inside the namespace. It is killed when the namespace closes.
func (ns *Namespace) Start(cmd *exec.Cmd) error {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	return ns.Do(cmd.Start)
}

// Run runs a program to its end inside the namespace.
func (ns *Namespace) Run(stdin, name string, args ...string) error {
	var output bytes.Buffer
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(stdin)
	cmd.Stdout = &output
	cmd.Stderr = &output
	if err := ns.Start(cmd); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}

// IP runs commands of the ip program.
func (ns *Namespace) IP(commands ...string) error {
	return ns.Run(strings.Join(commands, "\n")+"\n", "ip", "-batch", "-")
}

// Nft runs an nftables script.
func (ns *Namespace) Nft(script string) error { return ns.Run(script+"\n", "nft", "-f", "-") }
