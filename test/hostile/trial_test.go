//go:build linux

package hostile

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
)

// headStart lets a load build up before the first chat.
const headStart = 3 * time.Second

// An outcome is how the honest members fared in a trial.
type outcome struct {
	chats        []time.Duration
	fetchedBytes int64         // by all the chats
	repair       time.Duration // from a donor's death until every slice has its copies again
}

// A load is put on a swarm for the length of a trial.
type load func(*swarm) (verify func())

// trial has some chats, one after another and each on a new node, in a swarm under load.
// It fails t if a chat fails, if a repair does not finish, or if the tracker counts false copies.
func trial(t testing.TB, in scene, under load, chats int) outcome {
	newSwarm := map[scene]func(testing.TB) *swarm{launch: newLaunch, settled: newSettled}[in]
	s := newSwarm(t)
	verify := under(s)
	time.Sleep(headStart)

	var o outcome
	for i := range chats {
		took, fetchedBytes := s.timeChat(fmt.Sprint("Why do kestrels hover? ", i))
		o.chats = append(o.chats, took)
		o.fetchedBytes += fetchedBytes
	}
	if in == settled {
		o.repair = s.timeRepair()
	}
	verify()
	return o
}

func (s *swarm) timeChat(prompt string) (took time.Duration, fetchedBytes int64) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	// Time between tokens is what lets false votes cause prefetching.
	chatter := s.StartChatter(node.Config{Listen: s.newAddr(), TokenTime: 50 * time.Millisecond})
	defer chatter.Close()
	began := time.Now()
	if err := s.chat(ctx, chatter, prompt); err != nil {
		s.t.Fatalf("a chat failed after %v and %d bytes: %v", time.Since(began), chatter.Stats().ReceivedBytes, err)
	}
	return time.Since(began), chatter.Stats().ReceivedBytes
}

func (s *swarm) timeRepair() time.Duration {
	began := time.Now()
	s.donors[0].Close()
	s.donors = s.donors[1:]
	s.await("status to show the copies that are left", func() bool { return s.countedCopies() == s.realCopies() })
	s.addDonor()
	s.await("the repair", func() bool {
		counted := s.countedCopies() // first, as real copies only grow
		if onDisk := s.realCopies(); counted > onDisk {
			s.t.Fatalf("status shows %d copies of everything, but there are %d", counted, onDisk)
		}
		return counted >= promisedCopies
	})
	return time.Since(began)
}

// by returns the load of a botnet of so many identities that carry out the attack.
func (a attack) by(identities int) load {
	return func(s *swarm) func() {
		at := s.holders()
		if a.volunteers > 0 {
			at = s.addVolunteers(a.volunteers)
		}
		m := s.startBotnet(identities, a.act, at)
		return func() {
			s.await("the attack to reach a node", func() bool { return m.hits.Load() > 0 })
			if dials, named := m.bystander.dials.Load(), m.bystander.named.Load(); dials+named > 0 {
				s.t.Errorf("on the attackers' word, honest nodes dialled a bystander %d times and named it %d times", dials, named)
			}
		}
	}
}

// busySubnets is the load that most attacks are compared with: one honest chatter on each of as many subnets as a botnet has.
func busySubnets(s *swarm) (verify func()) { return s.keepChatting(botnetSubnets, false) }

// crowd is the load that the other attacks are compared with: sixteen honest chatters on those subnets, who upload nothing.
func crowd(s *swarm) (verify func()) { return s.keepChatting(16, true) }

// keepChatting has so many chats going at all times, each on a node that has nothing yet, until stop is called.
func (s *swarm) keepChatting(chats int, private bool) (stop func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	for n := range chats {
		running.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				chatter := s.StartChatter(node.Config{Private: private, Listen: fmt.Sprintf("127.9.%d.1:0", n%botnetSubnets)})
				if err := s.chat(ctx, chatter, fmt.Sprint("chat ", i, " of subnet ", n)); err != nil && ctx.Err() == nil {
					s.t.Errorf("a busy subnet's chat failed: %v", err)
				}
				chatter.Close()
			}
		})
	}
	s.t.Cleanup(running.Wait)
	return stop
}
