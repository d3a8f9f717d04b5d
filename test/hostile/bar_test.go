//go:build linux

package hostile

import (
	"slices"
	"testing"
)

const (
	barIdentities = 250
	barChats      = 4
)

// BenchmarkBar sets 250 identities on four subnets to each attack in turn. The bar is that no
// chat takes over 1.5 times as long as it does beside four honest, busy subnets: see "slowdown".
func BenchmarkBar(b *testing.B) {
	for _, in := range []scene{launch, settled} {
		b.Run(string(in), func(b *testing.B) {
			var usual outcome
			b.Run("honest", func(b *testing.B) {
				usual = trial(b, in, busySubnets, barChats)
				usual.report(b, usual)
			})
			for _, a := range attacks {
				b.Run(a.name, func(b *testing.B) { trial(b, in, a.by(barIdentities), barChats).report(b, usual) })
			}
		})
	}
}

// report gives the slowest chat, and the most that any was slowed against the same prompt's usual time.
func (o outcome) report(b *testing.B, usual outcome) {
	var slowdown float64
	for i, took := range usual.chats {
		slowdown = max(slowdown, o.chats[i].Seconds()/took.Seconds())
	}
	b.ReportMetric(0, "ns/op") // which hides it
	b.ReportMetric(slowdown, "slowdown")
	b.ReportMetric(slices.Max(o.chats).Seconds(), "slowest-chat-s")
	b.ReportMetric(float64(o.fetchedBytes)/1000/barChats, "kB/chat")
	b.ReportMetric(o.repair.Seconds(), "repair-s")
}
