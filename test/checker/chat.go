//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"time"
)

// chatVerb reads lines like `2.5 31.2 20 "a prompt"`: seconds to think first, seconds that the turn
// would take with no excess (or 0), tokens to ask for, and what to say.
func chatVerb(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("chat <SCRIPT >>RECORD", flag.ExitOnError)
	node := flags.String("node", "", "the chatter's `name` in the record")
	url := flags.String("url", "http://127.0.0.1:4180", "the address of the chatter's HTTP API")
	model := flags.String("model", "", "the model's `name`")
	limit := flags.Duration("limit", 10*time.Minute, "how long a turn may take before it counts as hung")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.

	c := client{http.DefaultClient, *url}
	record := &recorder{out: os.Stdout}
	script := bufio.NewScanner(os.Stdin)
	for script.Scan() && ctx.Err() == nil {
		t := &turn{Model: *model, Stream: true}
		var thinkS float64
		if _, err := fmt.Sscanf(script.Text(), "%g %g %d %q", &thinkS, &t.LeastS, &t.Tokens, &t.Prompt); err != nil {
			return fmt.Errorf("the script's line %q: %w", script.Text(), err)
		}
		sleep(ctx, time.Duration(thinkS*float64(time.Second)))
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, *limit)
		until(ctx, func() bool { return c.answers(ctx) }) // The chatter's start-up counts as part of its first turn.
		c.askMetered(ctx, t)
		cancel()
		record.add(event{Node: *node, Began: began, Ended: began.Add(time.Since(began)), Turn: t}) // The duration stays right if the clock is set.
	}
	return errors.Join(script.Err(), record.err)
}
