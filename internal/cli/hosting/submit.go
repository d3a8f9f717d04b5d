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
)

type answer struct {
	// Refusal is empty if the seed has signed.
	Refusal string `json:"refusal,omitempty"`
	// Version is that of the catalogue with the change.
	Version uint64 `json:"version"`
}

// takeSubmissions has a seed sign what publishers ask for. It reads one request at a time from each, and none from anybody else.
func takeSubmissions(ctx context.Context, starting *startup, seed *node.Seed) {
	folder := starting.folder
	var busy sync.Map
	seed.Host().Handle(network.Publish, func(conn network.Conn) {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(submissionTime)) // If that fails, so does the read.
		ticket := catalog.Key(conn.Ticket())
		if seed.Metadata().Catalog().Publishers[ticket] == "" {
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
	for _, seed := range slices.Backward(seeds) {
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
