//go:build linux

package hostile

import (
	"slices"
	"testing"
	"time"
)

const (
	barIdentities = 250
	barChats      = 4
	// usualTrials is how many trials the usual times are the medians of. Beside busy networks, one chat's time varies by a factor of two.
	usualTrials = 5
)

// A limit is a bar in figures.
type limit struct {
	slowdown float64
	chat     time.Duration
}

// BenchmarkBar sets 250 identities on four subnets to each attack in turn, and fails if one misses its bar.
// It first times the two honest loads that the bars refer to. It needs a quiet machine.
func BenchmarkBar(b *testing.B) {
	for _, in := range []scene{launch, settled} {
		b.Run(string(in), func(b *testing.B) {
			var trials []outcome
			for range usualTrials {
				b.Run("honest", func(b *testing.B) {
					o := trial(b, in, busySubnets, barChats)
					o.report(b, o)
					trials = append(trials, o)
				})
			}
			if len(trials) < usualTrials {
				b.Fatal("the attacks cannot be judged without the usual times")
			}
			usual := medians(trials)
			var crowded outcome
			b.Run("honest crowd", func(b *testing.B) {
				crowded = trial(b, in, crowd, barChats)
				crowded.report(b, usual)
			})
			if len(crowded.chats) == 0 {
				b.Fatal("the attacks cannot be judged without the honest crowd's times")
			}
			limits := map[bar]limit{
				barelyFelt: {slowdown: 1.5, chat: 5 * time.Second},
				likeACrowd: {slowdown: crowded.slowdown(usual), chat: 15 * time.Second},
			}
			for _, a := range slices.Concat(attacks, timedAttacks) {
				b.Run(a.name, func(b *testing.B) {
					o := trial(b, in, a.by(barIdentities), barChats)
					o.report(b, usual)
					o.judge(b, usual, limits[a.bar])
				})
			}
		})
	}
}

// medians returns an outcome in which each prompt took its median time over some trials.
func medians(trials []outcome) (typical outcome) {
	for prompt := range barChats {
		var times []time.Duration
		for _, o := range trials {
			times = append(times, o.chats[prompt])
		}
		slices.Sort(times)
		typical.chats = append(typical.chats, times[len(times)/2])
	}
	return typical
}

// slowdown returns the most that any chat was slowed against the same prompt's usual time.
func (o outcome) slowdown(usual outcome) (most float64) {
	for i, took := range usual.chats {
		most = max(most, o.chats[i].Seconds()/took.Seconds())
	}
	return most
}

func (o outcome) report(b *testing.B, usual outcome) {
	b.Logf("the chats took %v", o.chats)
	b.ReportMetric(0, "ns/op") // which hides it
	b.ReportMetric(o.slowdown(usual), "slowdown")
	b.ReportMetric(slices.Max(o.chats).Seconds(), "slowest-chat-s")
	b.ReportMetric(float64(o.fetchedBytes)/1000/barChats, "kB/chat")
	b.ReportMetric(o.repair.Seconds(), "repair-s")
}

func (o outcome) judge(b *testing.B, usual outcome, l limit) {
	if slowdown := o.slowdown(usual); slowdown > l.slowdown {
		b.Errorf("missed: a chat was slowed %.2f times, and the limit is %.2f; the chats took %v, and usually take %v", slowdown, l.slowdown, o.chats, usual.chats)
	}
	if slowest := slices.Max(o.chats); slowest > l.chat {
		b.Errorf("missed: a chat took %v, and the limit is %v", slowest, l.chat)
	}
}
