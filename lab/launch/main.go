//go:build linux

package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A trial describes one launch.
type trial struct {
	program                           string
	donors, tricklers, slices         int
	seedMbit, upMbit, downMbit, rttMs float64
	// copies is how many copies of the model the donors' disks hold together, and awaited is how many end the trial.
	copies  float64
	awaited int
	limit   time.Duration
	verbose bool
}

func main() {
	var t trial
	flag.StringVar(&t.program, "program", "bin/kestrel", "the kestrel program to measure")
	flag.IntVar(&t.donors, "donors", 40, "the number of donors")
	flag.IntVar(&t.tricklers, "tricklers", 0, "the number of further donors, whose links carry 0.5 Mbit/s")
	flag.IntVar(&t.slices, "slices", 40, "the number of 21 MB slices in the model")
	flag.Float64Var(&t.seedMbit, "seed-mbit", 30, "the seed's uplink")
	flag.Float64Var(&t.upMbit, "up-mbit", 25, "a donor's uplink")
	flag.Float64Var(&t.downMbit, "down-mbit", 300, "a donor's downlink")
	flag.Float64Var(&t.rttMs, "rtt-ms", 30, "the round trip between any two nodes")
	flag.Float64Var(&t.copies, "room", 4, "how many copies of the model the donors have room for")
	flag.IntVar(&t.awaited, "copies", wire.Floor, "stop when every slice has this many copies")
	flag.DurationVar(&t.limit, "limit", 10*time.Minute, "stop after this long")
	flag.BoolVar(&t.verbose, "v", false, "print the swarm's state every two seconds")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := t.run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// watch follows a launch that has just been published, and prints its figures.
func (t trial) watch(ctx context.Context, s *swarm) error {
	const pollPeriod = 500 * time.Millisecond
	began := time.Now()
	var firstByteAt, printedAt time.Duration
	var printedBytes int64
	for copies := 1; copies <= t.awaited; time.Sleep(pollPeriod) {
		status, err := s.status(ctx)
		if err != nil {
			return err
		}
		took := time.Since(began)
		sentBytes := s.links.Counts(seed).WeightsSent
		if sentBytes < sliceBytes/100 {
			firstByteAt = took
		}
		var model wire.ModelStatus
		if len(status.Models) > 0 {
			model = status.Models[0]
		}
		if t.verbose && took-printedAt > 2*time.Second {
			mbit := float64(sentBytes-printedBytes) * 8e-6 / (took - printedAt).Seconds()
			fmt.Printf("%6.1f s  seed %4.0f Mbit/s  orders %3d  newcomers %3d  slices by copies %v\n",
				took.Seconds(), mbit, status.Orders, status.Newcomers, model.ByCopies)
			printedAt = took
			printedBytes = sentBytes
		}
		for ; copies <= min(model.MinCopies, t.awaited); copies++ {
			leastS := float64(model.Bytes) * 8e-6 / t.seedMbit
			fmt.Printf("%d of every slice after %.1f s, %.2f times the least of %.1f s. The seed began after %.1f s, and sent %.2f models. The links' lag is %v.\n",
				copies, took.Seconds(), took.Seconds()/leastS, leastS, firstByteAt.Seconds(), float64(sentBytes)/float64(model.Bytes), s.links.Lag())
		}
		if took > t.limit {
			return fmt.Errorf("after %v the seed has sent %.0f slices' worth, and the slices with 0, 1, 2... copies are %v",
				t.limit, float64(sentBytes)/sliceBytes, model.ByCopies)
		}
	}
	return nil
}
