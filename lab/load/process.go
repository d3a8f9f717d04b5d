//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// command returns a process that does not outlive this one.
func command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func setCores(cmd *exec.Cmd, cores int) {
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
}

// splitCores divides the cores that this process may use into the first few and the others. If there are no others, both are all.
func splitCores(few int) (first, others unix.CPUSet, _ error) {
	if err := unix.SchedGetaffinity(0, &others); err != nil {
		return first, others, err
	}
	if others.Count() <= few {
		return others, others, nil
	}
	for cpu := 0; first.Count() < few; cpu++ {
		if others.IsSet(cpu) {
			first.Set(cpu)
			others.Clear(cpu)
		}
	}
	return first, others, nil
}

// pin keeps every thread of a process to some cores.
func pin(pid int, cores unix.CPUSet) error {
	return eachThread(pid, func(tid int) error { return unix.SchedSetaffinity(tid, &cores) })
}

// lower has a process give way to others, if the system lets it.
func lower(pid int) {
	const niceness = 10
	_ = eachThread(pid, func(tid int) error { return unix.Setpriority(unix.PRIO_PROCESS, tid, niceness) })
}

func eachThread(pid int, change func(tid int) error) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		tid, _ := strconv.Atoi(thread.Name())
		_ = change(tid) // The thread may have ended since it was listed.
	}
	return err
}

// usage is what a process has used so far.
type usage struct {
	at  time.Time
	cpu time.Duration
	// peakMB is the most resident memory that the process has had.
	peakMB int64
}

func usageOf(pid int) (usage, error) {
	const clockTick = 10 * time.Millisecond // Linux's USER_HZ
	u := usage{at: time.Now()}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return u, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return u, err
	}
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')'):]))
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var user, system, peakKiB int64
	if _, err := fmt.Sscan(fields[12]+" "+fields[13]+peak, &user, &system, &peakKiB); err != nil {
		return u, fmt.Errorf("process %d has ended: %w", pid, err)
	}
	u.cpu = time.Duration(user+system) * clockTick
	u.peakMB = peakKiB * 1024 / 1e6
	return u, nil
}

func (u usage) coresSince(before usage) float64 {
	return float64(u.cpu-before.cpu) / float64(u.at.Sub(before.at))
}
