//go:build linux

// Checker holds a built kestrel to its promises, from outside. It knows the program only by its documents:
// it runs commands, calls the API, reads and damages data folders, and writes all that it sees to a record.
// Judging is a separate step, which needs nothing but that record.
//
//	checker storm   run a swarm on this machine under load and seeded faults, and judge it (needs root)
//	checker play    play one machine's part in a run on separate machines, as lab/machines lays it out (needs root)
//	checker disk    record what a folder of slices holds, on any machine
//	checker judge   judge records
//
// docs/contributing/promises.md says what is checked.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	verbs := map[string]func(context.Context, []string) error{
		"storm": stormVerb, "play": playVerb, "disk": diskVerb, "judge": judgeVerb,
	}
	if len(args) == 0 || verbs[args[0]] == nil {
		return errors.New("name a command: storm, play, disk or judge; each takes --help")
	}
	return verbs[args[0]](ctx, args[1:])
}
