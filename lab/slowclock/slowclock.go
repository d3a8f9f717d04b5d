// Package slowclock makes a second of a program last several of the machine's, so that a
// swarm needs that many times fewer cores. The product's source knows nothing of it.
//
// A program is slowable if Build made it. Its Go runtime then reads a factor from the
// environment as it starts, divides both of its clocks by that factor, and multiplies its
// sleeps. Child processes inherit the environment, so all of a run's nodes agree.
//
// The kernel's clocks and timers keep their speed. Code that uses them directly converts
// with FromKernel and ToKernel, or asks FileAge. Links made of real packets cannot be slowed.
package slowclock

import (
	"time"
	_ "unsafe" // for go:linkname
)

const (
	// FactorVar is the environment variable from which a slowable program takes its factor.
	FactorVar = "KESTREL_SLOW_CLOCK"
	// MaxFactor is the most that a clock can be slowed.
	MaxFactor = 100
)

// runtimeFactor is set by the runtime of a slowable program before any other code runs,
// and never again. In any other program it stays 0.
//
//go:linkname runtimeFactor
var runtimeFactor int64

// Factor is how many of the machine's seconds one second of this process lasts.
func Factor() int { return int(max(runtimeFactor, 1)) }

// FromKernel converts a reading of CLOCK_MONOTONIC to this process's time.
func FromKernel(t time.Duration) time.Duration { return t / time.Duration(Factor()) }

// ToKernel is the inverse of FromKernel.
func ToKernel(t time.Duration) time.Duration { return t * time.Duration(Factor()) }
