package hosting

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A publisher opens the Publish protocol at a seed, and sends one publish.Submission as JSON. The handshake has proved its invite.
// The seed sends one answer.
const (
	maxSubmissionBytes = 2 * wire.MaxFieldBytes
	maxAnswerBytes     = 4 << 10
	submissionTime     = 10 * time.Minute

	// A publisher may stage maxStagingBurst versions at once, and then one in each stagingInterval, so that it takes days to fill
	// the catalogue's list of ancestors. Every other request follows a staging.
	maxStagingBurst = 300
	stagingInterval = 10 * time.Minute
)

type answer struct {
	// Refusal is empty if the seed has signed.
	Refusal string `json:"refusal,omitempty"`
	// Version is that of the catalogue with the change.
	Version uint64 `json:"version"`
}

// takeSubmissions has a seed sign what publishers ask for. It reads one request at a time from each, and none from anybody else.
// It does not answer while signs returns false.
func takeSubmissions(ctx context.Context, starting *startup, seed *node.Seed, signs func() bool) {
	folder := starting.folder
	var busy, limiters sync.Map
	seed.Host().Handle(network.Publish, func(conn network.Conn) {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(submissionTime)) // If that fails, so does the read.
		ticket := catalog.Key(conn.Ticket())
		if seed.Metadata().Catalog().Publishers[ticket] == "" || !signs() {
			return
		}
		if _, taken := busy.LoadOrStore(ticket, true); taken {
			return
		}
		var s publish.Submission
		err := json.NewDecoder(io.LimitReader(conn, maxSubmissionBytes)).Decode(&s)
		if err == nil {
			err = starting.checkKnowsPublishers(ctx, seed)
		}
		limiter, _ := limiters.LoadOrStore(ticket, rate.NewLimiter(rate.Every(stagingInterval), maxStagingBurst))
		if err == nil && s.Action == publish.Stage && !limiter.(*rate.Limiter).Allow() {
			err = fmt.Errorf("this invite has staged too many versions; it gets another every %v", stagingInterval)
		}
		if err == nil {
			err = publish.Submit(folder, ticket, s)
		}
		busy.Delete(ticket)
		signed, _ := folder.Catalog() // If that cannot be read, nothing has been signed.
		a := answer{Version: signed.Version}
		if err != nil {
			a.Refusal = err.Error()
		}
		starting.log.Info("a publisher has asked for a change", "invite", ticket, "action", s.Action, "model", s.Entry.Name, "refusal", a.Refusal)
		_ = json.NewEncoder(conn).Encode(a) // A publisher that hears nothing asks again.
	})
}

// Submit asks the swarm's seeds in turn to sign a publisher's request, until one answers. It returns the version of the catalogue
// that has the change.
func Submit(ctx context.Context, invite catalog.Invite, seeds []wire.Peer, s publish.Submission) (version uint64, _ error) {
	ticket := invite.Ticket
	host, err := network.New(network.Config{Key: catalog.NewSigner().Private(), Ticket: ticket.Private(), Endorsement: ticket.Endorsement(), NoRelay: true})
	if err != nil {
		return 0, err
	}
	defer host.Close()
	for _, seed := range seeds {
		a, askErr := askToSign(ctx, host, seed, s)
		switch {
		case askErr != nil:
			err = errors.Join(err, askErr)
		case a.Refusal != "":
			return 0, fmt.Errorf("the operator's machine refuses: %s", strings.Map(withoutControls, a.Refusal))
		default:
			return a.Version, nil
		}
	}
	return 0, fmt.Errorf("the operator's machine must sign this change, but no seed has answered; try again while `kestrel host` is running there: %w", cmp.Or(err, errors.New("none has an address")))
}

// SignersFirst returns the seeds that have addresses: those beside a tracker, and then the others, the newest first.
func SignersFirst(c catalog.Catalog) []wire.Peer {
	var beside, others []wire.Peer
	for _, id := range slices.Backward(c.Seeds) {
		seed := wire.Peer{ID: id, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{c.SeedAddrs[id]}}
		if isBesideTracker(c, id) {
			beside = append(beside, seed)
		} else if c.SeedAddrs[id] != "" {
			others = append(others, seed)
		}
	}
	return append(beside, others...)
}

func isBesideTracker(c catalog.Catalog, seed wire.PeerID) bool {
	return slices.ContainsFunc(c.Trackers, func(t wire.Peer) bool { return len(t.Addrs) > 0 && SeedBeside(t.Addrs[0]) == c.SeedAddrs[seed] })
}

// signsForPublishers reports whether a seed is the one whose folder the operator uses. That is the one with a tracker in its data
// folder, or the oldest if none is beside a tracker. Any other has a copy of the folder, and what it signed would fork the catalogue.
func signsForPublishers(dir datadir.Dir, c catalog.Catalog, seed wire.PeerID) bool {
	hasTracker := slices.ContainsFunc(c.Trackers, func(t wire.Peer) bool { return dir.HasNode(wire.Tracker)(t.ID) })
	someIsBeside := slices.ContainsFunc(c.Seeds, func(id wire.PeerID) bool { return isBesideTracker(c, id) })
	return hasTracker || (slices.Index(c.Seeds, seed) == 0 && (!someIsBeside || isBesideTracker(c, seed)))
}

func withoutControls(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

func askToSign(ctx context.Context, host *network.Host, seed wire.Peer, s publish.Submission) (a answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, submissionTime)
	defer cancel()
	conn, err := host.Dial(ctx, seed, network.Publish, network.DialOptions{})
	if err != nil {
		return a, err
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := json.NewEncoder(conn).Encode(s); err != nil {
		return a, err
	}
	err = json.NewDecoder(io.LimitReader(conn, maxAnswerBytes)).Decode(&a)
	return a, err
}
