// Command nap slows its clock three times, sleeps, and prints how long that took by each clock.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/slowclock"
)

func main() {
	if err := slowclock.Ensure(context.Background(), 3, "github.com/kestrel-commons/kestrel/lab/slowclock/testdata/nap", os.Stderr); err != nil {
		log.Fatal(err)
	}
	kernelStart := kernelNow()
	start := time.Now()
	time.Sleep(100 * time.Millisecond)
	end := time.Now()
	kernel := kernelNow() - kernelStart
	fmt.Printf("%d %d %d\n", kernel, end.Sub(start), end.Round(0).Sub(start.Round(0)))
}

func kernelNow() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		log.Fatal(err)
	}
	return time.Duration(now.Nano())
}
