//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// command returns a process that may use so many cores, and that does not outlive this one.
func command(ctx context.Context, cores int, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// usage is what a process has used so far.
type usage struct {
	at     time.Time
	cpu    time.Duration
	peakMB int64 // resident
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
	u.cpu, u.peakMB = time.Duration(user+system)*clockTick, peakKiB*1024/1e6
	return u, nil
}

func (u usage) coresSince(before usage) float64 {
	return float64(u.cpu-before.cpu) / float64(u.at.Sub(before.at))
}
