//go:build !windows

package autostart

import "context"

// Run calls program. Here a service is stopped by a signal, as any other process is.
func Run(ctx context.Context, program func(context.Context) error) error { return program(ctx) }
