//go:build !windows

package autostart

import "context"

// Run calls program. Outside Windows, a service needs nothing more, since it is stopped by a signal like any other process.
func Run(ctx context.Context, program func(context.Context) error) error { return program(ctx) }
