//go:build linux

package main

import (
	"context"
	"time"
)

// sleep reports whether it slept for all that time.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

// until reports whether the condition came true before ctx ended.
func until(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}
