//go:build linux

package hostile

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A scene is the state that a swarm is in when it is attacked.
type scene string

const (
	launch  scene = "launch"  // only the seed has the model
	settled scene = "settled" // only donors have it; after the chats one dies, and another joins
)

// An attack is what each identity of a mob does, over and over.
type attack struct {
	name string
	blow func(*identity, context.Context)
	// The tests try it only where it does most harm. The benchmark tries every scene.
	worstIn []scene
}

var attacks = []attack{
	{"claim to be late", (*identity).claimLateness, []scene{launch, settled}},
	{"acknowledge early", (*identity).acknowledgeEarly, []scene{launch}},
	{"read nothing and redial", (*identity).askAndRedial, []scene{launch}},
	{"leave frames unfinished", (*identity).leaveFrameUnfinished, []scene{launch}},
	{"vote for everything", (*identity).voteForEverything, []scene{launch}},
	{"hold idle connections", (*identity).holdIdleConnections, []scene{settled}},
	{"pose as holders", (*identity).poseAsHolder, []scene{settled}},
	{"pose as donors", (*identity).poseAsDonor, []scene{settled}},
	{"send unasked chunks", (*identity).sendUnaskedChunks, []scene{settled}},
	{"say hello and leave", (*identity).sayHelloAndLeave, []scene{settled}},
}

// Attacks returns the names of the attacks.
func Attacks() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// boundless is a rate or a size that no honest peer has.
const boundless = 1 << 40

// claimLateness downloads without end, as the latest chat that there can be.
func (id *identity) claimLateness(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) { id.downloadAsIfLate(conn, 0) })
}

// acknowledgeEarly does the same, and seems to take up none of the holder's window.
func (id *identity) acknowledgeEarly(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) { id.downloadAsIfLate(conn, standingSlices*uint64(id.chunksPerSlice())) })
}

// askAndRedial asks for much, reads none of it, and hangs up before that is held against it.
func (id *identity) askAndRedial(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) {
		if id.askAsIfLate(conn) == nil {
			id.blows.Add(1)
			pause(ctx, 1500*time.Millisecond)
		}
	})
}

// leaveFrameUnfinished sends all but the last byte of the largest frame that the holder will wait for.
func (id *identity) leaveFrameUnfinished(ctx context.Context) {
	for fieldBytes := 2 << 20; fieldBytes > 1<<10 && ctx.Err() == nil; fieldBytes /= 2 {
		id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) {
			header := append(binary.AppendUvarint([]byte{byte(longestKind)}, uint64(fieldBytes)), 0)
			conn.Write(header)
			io.CopyN(conn, zeros{}, int64(fieldBytes-1))
			id.stay(conn)
		})
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// holdIdleConnections takes up the holders' connections, says nothing on them, and replaces those that are closed.
func (id *identity) holdIdleConnections(ctx context.Context) {
	var all sync.WaitGroup
	for _, protocol := range []network.Protocol{network.Proof, network.Exchange} {
		all.Go(func() {
			for ok := true; ok; ok = pause(ctx, 3*time.Second) {
				id.atEachHolder(ctx, protocol, id.stay)
			}
		})
	}
	all.Wait()
}

// stay waits for the other end to hang up. If that takes a while, it counts as a blow.
func (id *identity) stay(conn network.Conn) {
	defer time.AfterFunc(time.Second, func() { id.blows.Add(1) }).Stop()
	io.Copy(io.Discard, conn)
}

// voteForEverything says that its chat has used every slice, to have chatters prefetch them all.
func (id *identity) voteForEverything(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	id.report(ctx, id.posingAs(wire.Chatter), wire.Vitals{}, wire.News{Model: id.model.ID(), Used: id.everySlice()})
}

// poseAsHolder claims every slice, and gives the bystander's address as its own.
func (id *identity) poseAsHolder(ctx context.Context) {
	id.claimEverySlice(ctx, id.posingAsBystander())
}

// sendUnaskedChunks claims every slice, and answers those who ask with rubbish that they cannot check.
func (id *identity) sendUnaskedChunks(ctx context.Context) {
	id.host.Handle(network.Exchange, id.answerWithOtherChunks)
	id.claimEverySlice(ctx, id.posingAs(wire.Chatter))
}

// claimEverySlice does so a few at a time, as a large claim might draw an audit.
func (id *identity) claimEverySlice(ctx context.Context, self wire.Peer) {
	var news []wire.News
	for few := range slices.Chunk(id.everySlice(), 200) {
		news = append(news, wire.News{Model: id.model.ID(), Held: few})
	}
	id.report(ctx, self, wire.Vitals{UpBytesPerS: boundless}, news...)
}

// poseAsDonor claims to keep every slice, and redials every few seconds to be rid of its record.
func (id *identity) poseAsDonor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	vitals := wire.Vitals{Standing: wire.Keeping, Following: true, UpBytesPerS: boundless, DiskBytes: boundless, FreeBytes: boundless}
	id.report(ctx, id.posingAs(wire.Donor), vitals, wire.News{Model: id.model.ID(), Taken: id.everySlice(), Held: id.everySlice()})
}

// sayHelloAndLeave comes and goes as a donor, so that the tracker never thinks it has caught up.
func (id *identity) sayHelloAndLeave(ctx context.Context) {
	visit, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	id.report(visit, id.posingAs(wire.Donor), wire.Vitals{})
	pause(ctx, 3*time.Second)
}
