//go:build linux

package slowclock

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"syscall"
)

// Ensure returns nil if this process's clock has the given factor. If not, it replaces the process
// with one whose clock does, with the same arguments, and returns only if that fails.
//
// A program that is not slowable first builds a twin that is, from its own main package pkg.
func Ensure(ctx context.Context, factor int, pkg string, progress io.Writer) error {
	if factor < 1 || factor > MaxFactor {
		return fmt.Errorf("a clock can be slowed 1 to %d times, not %d", MaxFactor, factor)
	}
	if factor == Factor() {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if slowable := runtimeFactor > 0; !slowable {
		program, err = recipe().OfThisProgram(ctx, pkg, progress)
		if err != nil {
			return fmt.Errorf("this program's clock cannot be slowed, unlike that of one from `make build`, and building another failed: %w", err)
		}
	}
	if err := os.Setenv(FactorVar, strconv.Itoa(factor)); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
