// Kestrel chats with mixture-of-experts models that nobody has downloaded, by fetching each expert from a swarm
// when it is first needed. The same program donates disk to a swarm, and runs one.
//
// This package holds flags and printing only. Each verb has a file, and is given an environment (see environment.go).
// The packages under internal/cli do the work.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	_ "github.com/kestrel-commons/kestrel/internal/cli/smallstacks" // It acts as the program starts.
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// These are the exit statuses that shells report for a process that Ctrl-C, or a closed pipe, has killed.
const (
	exitInterrupted = 130
	exitClosedPipe  = 141
)

func main() {
	// Setting this environment variable silences quic-go's warning about a small UDP buffer. Only root can enlarge that
	// buffer, and home links do not need it.
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")

	ctx := interrupt.Context()
	err := store.ExplainFull(autostart.Run(ctx, func(ctx context.Context) error {
		durable.WaitForDescriptorsUntil(ctx)
		return newRoot().ExecuteContext(ctx)
	}))
	interrupted := ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx)))
	switch {
	case err == nil:
	case closedOutput(err):
		os.Exit(exitClosedPipe)
	case interrupted:
		fmt.Fprintln(os.Stderr, "kestrel: interrupted")
		os.Exit(exitInterrupted)
	default:
		fmt.Fprintln(os.Stderr, "kestrel:", progress.Visible(withProgramsName(strings.Join(strings.Fields(err.Error()), " "))))
		os.Exit(1)
	}
}

// withProgramsName says how to run this program, if a message advises a command and the shell would not find it.
func withProgramsName(message string) string {
	if _, err := exec.LookPath("kestrel"); err != nil && strings.Contains(message, "`kestrel ") {
		return fmt.Sprintf("%s (kestrel is not on your PATH, so type %s for it)", message, os.Args[0])
	}
	return message
}

// closedOutput reports whether an error means only that the reader of standard output has had enough, as head does.
func closedOutput(err error) bool {
	write, ok := errors.AsType[*os.PathError](err)
	return ok && write.Path == "/dev/stdout" && errors.Is(write, syscall.EPIPE)
}
