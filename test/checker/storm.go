//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// hang is how long any step may take before the checker takes it to have hung.
const hang = 3 * time.Minute

type options struct {
	kestrel, skewed, older, liar, realFile, dir string

	randomSeed                             uint64
	donorCount, chatterCount               int
	turnCount, faultCount                  int64
	lossPercent                            float64
	rest, think                            time.Duration
	limit, slack, patience                 time.Duration
	enrol, trustNobody, keepSeed, thorough bool
}

func stormVerb(ctx context.Context, args []string) error {
	var o options
	flags := flag.NewFlagSet("storm", flag.ExitOnError)
	flags.StringVar(&o.kestrel, "kestrel", "", "the `program` under test")
	flags.StringVar(&o.skewed, "skewed", "", "the same `program`, with a clock that is off by $CLOCK_SKEW_S; without it, clocks agree")
	flags.StringVar(&o.older, "older", "", "an older `program` that this one talks to; every node begins on it, and is upgraded early in the storm")
	flags.StringVar(&o.liar, "liar", "", "the `program` in test/checker/liar")
	flags.StringVar(&o.realFile, "real", "", "the `GGUF` of a small model for llama.cpp, which must be in $KESTREL_LLAMA_DIR; it gets extra chatters, one for every five of --chatters")
	flags.StringVar(&o.dir, "out", "", "the `folder` for the record and the logs")
	flags.Uint64Var(&o.randomSeed, "seed", 1, "the random seed from which each node's faults and requests are drawn")
	flags.IntVar(&o.donorCount, "donors", 15, "how many honest donors to run")
	flags.IntVar(&o.chatterCount, "chatters", 20, "how many chatters to run")
	flags.Int64Var(&o.turnCount, "turns", 10_000, "the storm lasts until this many turns have been answered")
	flags.Int64Var(&o.faultCount, "faults", 500, "the storm lasts until this many faults have been injected and undone")
	flags.Float64Var(&o.lossPercent, "loss", 0.5, "the `percent` of all packets that are lost")
	flags.DurationVar(&o.rest, "rest", 16*time.Second, "the mean time between a node's faults")
	flags.DurationVar(&o.think, "think", 200*time.Millisecond, "the mean time between a chatter's turns")
	flags.DurationVar(&o.limit, "limit", 30*time.Minute, "give up if the storm lasts longer than this")
	flags.DurationVar(&o.slack, "slack", 15*time.Second, "extra time allowed on top of each promised time limit, for copying and for a busy machine")
	flags.DurationVar(&o.patience, "patience", defaultPatience, "how long the last chats, which have no network and are meant to fail, wait for a slice")
	flags.BoolVar(&o.enrol, "enrol", false, "enrol the honest donors, so that the liars may neither count nor witness a deletion")
	flags.BoolVar(&o.trustNobody, "trust-nobody", false, "leave the swarm as it is by default, with no donor trusted; without this or --enrol, every donor is trusted")
	flags.BoolVar(&o.keepSeed, "keep-seed", false, "with --trust-nobody, leave the seed up while donors leave, shrink and die, and never run discard to make room")
	flags.BoolVar(&o.thorough, "thorough", false, "also run the longer trials, such as starving every node and measuring rates, and fail unless every kind of fault and attack was tried; it needs --skewed, --older and --real")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.
	if o.kestrel == "" || o.liar == "" || o.dir == "" {
		return errors.New("a storm needs --kestrel, --liar and --out")
	}

	if o.keepSeed && !o.trustNobody {
		return errors.New("--keep-seed needs --trust-nobody")
	}

	// The disks are mounted where only this process and its children see them, and so vanish with it.
	const inside = "CHECKER_HAS_OWN_MOUNTS"
	if os.Getenv(inside) == "" {
		cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
		cmd.Env = append(os.Environ(), inside+"=1")
		cmd.Stdout = os.Stdout
		cmd.Stderr = os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // After SIGTERM the child still prints its report.
		return cmd.Run()
	}

	path := filepath.Join(o.dir, "record.jsonl")
	stormErr := storm(ctx, &o, path)
	record, err := readRecord(path)
	if err != nil {
		return errors.Join(stormErr, err)
	}
	v := judge(record, o.slack)
	if o.thorough {
		v.demandCoverage(!o.trustNobody)
	}
	return errors.Join(stormErr, v.report(os.Stdout))
}

func storm(ctx context.Context, o *options, recordPath string) (err error) {
	o.dir, err = filepath.Abs(o.dir)
	if err != nil {
		return err
	}
	disks := filepath.Join(o.dir, "disks")
	if err := errors.Join(os.MkdirAll(filepath.Join(o.dir, "logs"), 0o755), os.MkdirAll(disks, 0o755)); err != nil {
		return err
	}
	if err := syscall.Mount("tmpfs", disks, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mounting the disks: %w", err)
	}
	file, err := os.Create(recordPath)
	if err != nil {
		return err
	}
	defer file.Close()

	s := &swarm{options: o, record: newRecorder(file)}
	s.life, s.abort = context.WithCancelCause(ctx)
	defer s.abort(nil)
	s.internet, err = netns.NewInternet()
	if err != nil {
		return err
	}
	defer s.internet.Close()
	if err := s.build(); err != nil {
		return err
	}
	s.run()
	return errors.Join(context.Cause(s.life), s.record.err)
}

// run takes the swarm through the storm and the trials that follow it. The chatters keep chatting until the last trial.
func (s *swarm) run() {
	s.census.holdings = map[*machine]*holding{}
	s.census.discarded = map[string]bool{}
	s.census.origins = map[string]*origin{}
	for _, m := range slices.Concat(s.donors, s.chatters) {
		s.census.holdings[m] = &holding{lastSeen: map[string]time.Time{}, deleted: map[string]bool{}, forged: map[string]bool{}}
	}
	s.launch()

	var users sync.WaitGroup
	load, endLoad := context.WithCancel(s.life)
	for _, m := range s.chatters {
		users.Go(func() { m.converse(load) })
	}
	users.Go(func() { s.visitor.visit(load) })
	s.await(copies, "every slice is on three disks at first", hang, s.atFloor)
	stages := []func(){s.second.launch, s.injectFaults, s.tryRecovery}
	if s.thorough {
		tryLeaving := s.tryLeavingWithoutTheSeed
		if s.keepSeed {
			tryLeaving = s.tryLeavingBesideTheSeed
		}
		stages = append(stages,
			s.tryStarvation, s.tryPausedTrackers, s.tryRateCaps, s.second.tryRateCaps, s.second.tryLongManifest, s.second.repeatEverything,
			s.tryStoppedReplies, s.tryVanishingFiles, s.tryLongOutages, tryLeaving, s.tryRepairOnSlowLinks, s.tryOldBackup,
		)
	}
	stages = append(stages,
		s.tryNoTrackers, s.tryRestartedTrackers, s.tryEmptyTracker, s.tryLyingWeb,
		s.tryStolenKey, s.tryBan, s.tryLowerCaps, s.tryRepair,
		endLoad, users.Wait, s.tryOffline,
	)
	for _, stage := range stages {
		if s.life.Err() == nil {
			stage()
		}
	}
	endLoad()
	users.Wait()
}

// injectFaults applies faults to every honest node and the network, until there have been enough faults and turns.
// A thorough storm also goes on until every attack has reached a node.
func (s *swarm) injectFaults() {
	ctx, calm := context.WithCancel(s.life)
	var injectors sync.WaitGroup
	defer injectors.Wait()
	defer calm()
	for _, m := range s.nodes() {
		if m.misbehaviour == "" {
			injectors.Go(func() { m.injectFaults(ctx) })
		}
	}
	injectors.Go(func() { s.split(ctx) })
	injectors.Go(func() { s.watch(ctx) })
	injectors.Go(func() { s.changeModels(ctx) })
	injectors.Go(func() { s.web.injectFaults(ctx) })
	injectors.Go(func() { s.runAttacks(ctx) })
	injectors.Go(func() { s.second.commute(ctx) })

	limit, cancel := context.WithTimeout(ctx, s.limit)
	defer cancel()
	s.rollUpgrade(limit)
	// Turns and faults count only once every node runs the program under test.
	s.turns.Store(0)
	s.faults.Store(0)
	if !until(limit, func() bool { return s.turns.Load() >= s.turnCount && s.faults.Load() >= s.faultCount }) {
		s.abort(fmt.Errorf("the storm reached only %d turns and %d faults within its --limit of %v", s.turns.Load(), s.faults.Load(), s.limit))
	}
	// Other faults can hide an attack's target for as long as it lasts. One that never reaches a node is reported by demandCoverage.
	if s.thorough {
		until(limit, s.everyAttackHasHit)
	}
}

// rng returns a stream of its own for each purpose and node, so that what one draws does not depend on timing.
func (s *swarm) rng(purpose, node string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(purpose + node))
	return rand.New(rand.NewPCG(s.randomSeed, h.Sum64()))
}
