//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A bench holds what all trials share.
type bench struct {
	dir, cgroup string
	// programs lists builds of kestrel. The first one publishes and pulls the model.
	programs []string
	stock    string
	// stockThreads and readAheadsKB list the settings among which the trial "reply" looks for llama-server's best.
	stockThreads, readAheadsKB []string
	layers                     int64
	port, tokens               int
	timesRAM                   float64
	seed                       uint64
	modelBytes                 int64
	rounds                     int
	table                      table
}

func main() {
	b := &bench{programs: []string{"bin/kestrel"}, stockThreads: []string{strconv.Itoa(runtime.NumCPU())}, readAheadsKB: []string{""}}
	list := func(into *[]string, name, usage string) {
		flag.Func(name, usage+", separated by commas", func(s string) error { *into = strings.Split(s, ","); return nil })
	}
	list(&b.programs, "programs", "builds of kestrel, each with any flags for serve")
	list(&b.stockThreads, "stock-threads", "numbers of threads for llama-server")
	list(&b.readAheadsKB, "read-ahead-kb", "values for llama-server of the disk's read_ahead_kb, which is changed for the whole machine meanwhile")
	flag.StringVar(&b.stock, "stock", "", "the llama-server to compare with")
	flag.StringVar(&b.dir, "dir", "out/stock", "a folder on the disk to measure; two copies of the model are kept there for the next run")
	flag.StringVar(&b.cgroup, "cgroup", "/sys/fs/cgroup", "a control group with the memory controller, in which each server gets its own")
	flag.Int64Var(&b.layers, "layers", 8, "the model's layers, of 0.4 GB each")
	flag.IntVar(&b.port, "port", 4190, "the first of three ports on 127.0.0.1")
	flag.IntVar(&b.tokens, "tokens", 100, "the length of a reply")
	flag.Float64Var(&b.timesRAM, "times-ram", 2.3, "how much larger than the RAM the model is, in the trials reply and history")
	flag.Uint64Var(&b.seed, "seed", 1, "the seed of the prompts and the replies")
	flag.IntVar(&b.rounds, "rounds", 1, "how often to run the trials, each time with other prompts")
	flag.Parse()
	if err := b.run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "stock:", err)
		os.Exit(1)
	}
}

func (b *bench) run(names []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(names) == 0 {
		names = []string{"disk", "reply", "history", "turns", "check", "wait", "reuse"}
	}
	if err := b.prepare(ctx); err != nil {
		return err
	}
	ramBytes := int64(float64(b.modelBytes) / b.timesRAM)
	var failures error
	defer b.table.print(os.Stdout)
	for _, name := range slices.Repeat(names, b.rounds) {
		b.seed += 100
		var err error
		switch name {
		case "disk":
			err = measureDisk(b.model(), b.modelBytes)
		case "reply":
			err = b.compare(ctx, b.contenders(b.stockThreads, b.readAheadsKB), ramBytes, reply)
		case "history":
			err = b.compare(ctx, b.contenders(b.stockThreads[:1], b.readAheadsKB[:1]), ramBytes, history)
		case "turns":
			err = b.compare(ctx, b.withFlags("", ""), 0, turns)
		case "check":
			err = b.compare(ctx, b.importers(), 0, check)
		case "wait":
			err = b.compare(ctx, b.withFlags("", "--parallel 4 --kv-unified"), 0, wait)
		case "reuse":
			err = b.compare(ctx, b.withFlags("--saved-contexts 2GB", "--slot-save-path ."), 0, reuse)
		default:
			err = fmt.Errorf("there is no trial %q", name)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// A trial measures a server that has loaded the model, and returns a line for the report.
type trial func(context.Context, *server) (string, error)

// compare runs a trial on each contender in turn. If ramBytes is not zero, each starts with nothing cached, and has only that much memory.
func (b *bench) compare(ctx context.Context, all []contender, ramBytes int64, measure trial) (failures error) {
	for _, c := range all {
		line, err := b.try(ctx, c, ramBytes, measure)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", c.name, err))
			continue
		}
		fmt.Printf("%s: %s\n", c.name, line)
	}
	return failures
}
