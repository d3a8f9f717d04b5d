//go:build linux

// Command build builds a program whose clock can be slowed. See package slowclock.
//
//	go run ./lab/slowclock/build bin/kestrel-lab ./cmd/kestrel-lab
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/lab/slowclock"
)

func main() {
	if err := build(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func build(args []string) error {
	if len(args) != 2 {
		return errors.New("usage: build FILE PACKAGE")
	}
	out, err := filepath.Abs(args[0])
	if err != nil {
		return err
	}
	return slowclock.Build(context.Background(), ".", args[1], out)
}
