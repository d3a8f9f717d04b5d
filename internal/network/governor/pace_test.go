package governor

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// wakeUps returns at how many moments in a second a writer has to act, and the largest burst that it is given.
func wakeUps(g *Governor, p *Peer) (count, maxBurst int) {
	for now := time.Duration(0); now < s; {
		burst, at := g.Reserve(now, p, endless)
		maxBurst = max(maxBurst, burst)
		if at > now {
			now = at
			count++
		}
	}
	return count, maxBurst
}

func TestAWriterWakesOnlyOnTheBeatUnlessThePeersBufferIsShallow(t *testing.T) {
	const beats = int(s / Beat)
	for _, shallow := range []bool{false, true} {
		g := New(Greedy, nil)
		p := g.Add(nil, netip.Prefix{})
		g.Hear(0, p, DecodeProbe(Probe{Allowance: 100 * mbit, ShallowDownlink: shallow}.Encode()))
		count, maxBurst := wakeUps(g, p)
		if !shallow && count > beats {
			t.Errorf("it woke %d times in %d beats", count, beats)
		}
		if burstTime := seconds(float64(maxBurst) / g.RateTo(p)); shallow && burstTime > shortBurstTime {
			t.Errorf("a shallow buffer was sent a burst of %v", burstTime)
		}
	}
}

func TestTheTimeThatAProbeIsHeldIsNoQueue(t *testing.T) {
	const oneWay = 20 * ms
	g := New(Polite, nil)
	far := New(Polite, nil)
	p := g.Add(nil, netip.Prefix{})
	farPeer := far.Add(nil, netip.Prefix{})
	for i, held := range []time.Duration{0, 4 * ms, 30 * ms} {
		sent := time.Duration(i+1) * s
		answered := sent + oneWay + held
		reply, _ := far.Hear(answered, farPeer, g.Probe(sent, p).Held(held))
		reply = reply.Held(held)
		out, back, ok := p.delay.measure(reply.Echo, reply.SentAt, answered+oneWay+held)
		if !ok || out != 0 || back != 0 {
			t.Errorf("held for %v at each end, it showed queues of %v and %v", held, out, back)
		}
	}
}

func TestHeavyLossShortensBurstsThoughNoQueueIsSeen(t *testing.T) {
	g := New(Greedy, rand.New(rand.NewPCG(1, 2)))
	p := g.Add(nil, netip.Prefix{})
	g.Hear(0, p, Probe{Allowance: 100 * mbit})
	g.Wake(0)
	g.SetPackets(0, p, Packets{Sent: 200, Lost: 40})
	g.Tick(TickEvery)
	if _, step := g.burstTo(TickEvery, p); step != 0 {
		t.Error("it still sends whole beats after a fifth of its packets were lost")
	}
	if _, step := g.burstTo(TickEvery+lossMemory, p); step != Beat {
		t.Error("it does not return to the beat")
	}
}

func TestProbesSeeTheQueueThatBurstsMake(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 300, 20)
	home.phase = NextTick(0) % TickEvery
	upload(w.peers(home, 1, 500, 100))
	w.run(5 * s)
	w.run(10 * s)
	if queueMs := home.up.waitMs(0.5); queueMs > 11.5 {
		t.Errorf("the queue is %.1f ms, and its target is 10", queueMs)
	}
}

func TestProbesLeaveACrawlingUplinkToTheWeights(t *testing.T) {
	for _, downloading := range []bool{false, true} {
		t.Run(fmt.Sprint("downloading=", downloading), func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 20, 20)
			ends := w.peers(home, 6, 200, 200)
			if downloading {
				download(ends)
			}
			probes := 0
			home.lie = func(*Probe) { probes++ }
			for range 10 {
				home.NoteCrawl(w.now)
				for _, n := range w.nodes {
					n.Wake(w.now)
				}
				w.run(s)
			}
			if spared := probes < 200; spared == downloading {
				t.Errorf("it sent %d probes and replies in 10 s", probes)
			}
		})
	}
}
