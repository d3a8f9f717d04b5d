//go:build linux

package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	var (
		script  = flag.String("act", "", "internal: run one process of a trial, as this JSON describes it")
		program = flag.String("program", "", "the kestrel to run as each node, in place of a bare transport")
		jobs    = flag.Int("jobs", 1, "how many trials to run at once; allow four cores for each")
		seconds = flag.Int("seconds", 20, "how long each trial is measured")
		model   = flag.Bool("model", false, "compare the lab's model of the governor with the real one, in place of the usual trials")
		verbose = flag.Bool("v", false, "also print each trial second by second")
	)
	flag.Parse()
	var err error
	span := time.Duration(*seconds) * time.Second
	switch {
	case *script != "":
		err = act(*script)
	case *model:
		err = runAll(modelTrials(), flag.Arg(0), "", *jobs, span, *verbose)
	default:
		err = runAll(trials(), flag.Arg(0), *program, *jobs, span, *verbose)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "household:", err)
		os.Exit(1)
	}
}

func runAll(trials []trial, pattern, program string, jobs int, span time.Duration, verbose bool) error {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(jobs)
	for _, t := range trials {
		if !wanted.MatchString(t.name) || (program != "" && t.seed) {
			continue
		}
		group.Go(func() error {
			o, err := t.run(program, span)
			if err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
			text := t.judge(o)
			if verbose {
				text += o.timeline()
			}
			fmt.Print(text)
			return nil
		})
	}
	return group.Wait()
}

// judge returns a line with each of the trial's figures beside its bar.
func (t trial) judge(o *outcome) string {
	var figures []string
	for _, b := range t.bars {
		value := b.measure(o)
		text := fmt.Sprintf("%s %.1f", b.name, value)
		switch {
		case b.least > 0:
			text += fmt.Sprintf(" (>= %g%s)", b.least, missed(value < b.least))
		case b.most > 0:
			text += fmt.Sprintf(" (<= %g%s)", b.most, missed(value > b.most))
		}
		if b.describe != nil {
			text += b.describe(o)
		}
		figures = append(figures, text)
	}
	return fmt.Sprintf("%-19s %s; lag %d ms\n", t.name, strings.Join(figures, "; "), o.lag.Milliseconds())
}

func missed(is bool) string {
	if is {
		return " MISSED"
	}
	return ""
}
