//go:build linux

package slowclock

import (
	"context"
	_ "embed"

	"github.com/kestrel-commons/kestrel/lab/twin"
)

// addedSource is the file that a slowable program's runtime gains.
//
//go:embed runtime.go.txt
var addedSource string

func recipe() twin.Recipe {
	return twin.Recipe{
		Name:  "slowclock",
		Added: map[string]string{"runtime/slowclock.go": addedSource},
		Edits: []twin.Edit{
			{Path: "runtime/runtime1.go", Before: "\tsysargs(c, v)\n", After: "\treadSlowFactor(); sysargs(c, v)\n"},
			{Path: "runtime/time_nofake.go", Before: "return nanotime1()", After: "return nanotime1() / slowFactor"},
			{Path: "runtime/time.go", Before: "return time_now()", After: "return slowNow(time_now())"},
			{Path: "runtime/netpoll_epoll.go", Before: "var waitms int32", After: "delay = slowSleep(delay); var waitms int32"},
			{Path: "runtime/os_linux.go", Before: "ts.setNsec(ns)", After: "ts.setNsec(slowSleep(ns))"},
			{Path: "runtime/proc.go", Before: "usleep(delay)", After: "usleep(delay * uint32(slowFactor))"},
		},
	}
}

// Build builds the main package pkg, as named from the folder dir, into a slowable program at
// the absolute path out. It needs the Go toolchain, which it leaves unchanged.
func Build(ctx context.Context, dir, pkg, out string) error {
	return recipe().Build(ctx, dir, pkg, out)
}
