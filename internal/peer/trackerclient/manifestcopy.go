package trackerclient

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A slow tracker needs many minutes to send a long manifest to a whole crowd. But the catalogue has the manifest's hash, so any copy
// will do. The tracker names volunteers that have one to those who wait in its line:
//
//	node                                  volunteer
//	GetManifest  -------------------->
//	             <--------------------    Manifest
//
// The node keeps its place meanwhile, so a volunteer that lies or stalls costs it nothing.
const (
	// copyBytesPerS is the least rate at which a copy is worth waiting for, after wire.Silence.
	copyBytesPerS = 16 * wire.MinBytesPerS
	// A subnet is given copyBurst copies at once, and then one in each copyEvery.
	copyBurst = 4
	copyEvery = time.Minute
)

func copyTime(bytes int) time.Duration {
	return wire.Silence + time.Duration(bytes)*time.Second/copyBytesPerS
}

// serveManifests has a volunteer pass its manifests on, one at a time. A private one does not, since they show which models it uses.
func serveManifests(ctx context.Context, c *Client) {
	if c.private || c.role == wire.Seed {
		return
	}
	const subnets = 64
	ration := network.NewSubnetLimiterFor(subnets, rate.Every(copyEvery), copyBurst)
	upload := network.NewCap(c.upload)
	turn := make(chan struct{}, 1)
	c.host.Handle(network.ManifestCopy, func(conn network.Conn) {
		defer conn.Close()
		// If setting a deadline fails, so does the read or write that follows.
		_ = conn.SetDeadline(time.Now().Add(wire.Heartbeat))
		r := wire.NewReader(conn)
		r.FieldLimit = wire.MaxRendezvousBytes
		r.Weights = wire.RefuseWeights
		message, _ := r.Read()
		query, isQuery := message.(*wire.GetManifest)
		if !isQuery {
			return
		}
		m, offered := c.metadata.Offered(query.Name)
		if !offered || !ration.Allow(conn.Subnet()) {
			return
		}
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-time.After(wire.Heartbeat):
			return
		}
		frame := wire.Append(nil, c.metadata.Profiles.Message(m))
		ctx, cancel := context.WithTimeout(ctx, copyTime(len(frame)))
		defer cancel()
		_ = conn.SetDeadline(time.Now().Add(copyTime(len(frame))))
		for piece := range slices.Chunk(frame, upload.Piece(len(frame))) {
			if upload.Wait(ctx, conn.Subnet(), len(piece), len(piece)) != nil {
				return
			}
			if _, err := conn.Write(piece); err != nil {
				return
			}
		}
		// The turn lasts until the asker has it all and hangs up.
		_, _ = r.Read()
	})
}

// askHolders begins to ask volunteers for the manifest for which the node is in line, unless that is being done. Once the node
// has it, from whichever source, it leaves the line.
func (s *session) askHolders(holders []wire.Peer) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	// A tracker answers in order, so the manifest is that of the oldest query.
	if s.asksHolders || len(s.calls) == 0 || s.calls[0].want != wire.KindManifest {
		return
	}
	s.asksHolders = true
	key := s.calls[0].manifest
	go func() {
		_, has := c.metadata.WithKey(key)
		for _, holder := range holders {
			if !has && !c.private && c.host.Reaches(holder) {
				has = copyManifest(c, holder, key)
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		s.asksHolders = false
		if stillInLine := len(s.calls) > 0 && s.calls[0].manifest == key; has && stillInLine && len(s.queue) < maxBacklog {
			// The queries behind the manifest's are all still awaited.
			s.queue = append(s.queue, &wire.Abandon{Except: len(s.calls), LeavesLine: true})
			s.sendWithin(0)
		}
	}()
}

// copyManifest asks one volunteer for a manifest, and reports whether the node then has it.
func copyManifest(c *Client, holder wire.Peer, key string) (has bool) {
	// The Host ends the dial and the connection when the node stops.
	conn, err := c.host.Dial(context.Background(), holder, network.ManifestCopy, network.DialOptions{})
	if err != nil {
		return false
	}
	defer conn.Close()
	r := wire.NewReader(conn)
	r.FieldLimit = min(c.maxManifestBytes(key), wire.MaxFieldBytes)
	r.Weights = wire.RefuseWeights
	began := time.Now()
	r.Progress = func(_ wire.Header, arrivedBytes int) error {
		return conn.SetDeadline(began.Add(copyTime(arrivedBytes)))
	}
	// If setting the deadline or the write fails, so does the read.
	_ = conn.SetDeadline(began.Add(copyTime(0)))
	_ = wire.Write(conn, &wire.GetManifest{Name: key})
	if answer, _ := r.Read(); answer != nil && answer.Kind() == wire.KindManifest {
		c.TakeManifest(holder.ID, answer.(*wire.Manifest))
	}
	_, has = c.metadata.WithKey(key)
	return has
}
