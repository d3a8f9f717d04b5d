package main

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A statusView is what kestrel status reports.
type statusView struct {
	*wire.Status
	// Vouched means that the copies which are counted are on donors that the operator trusts.
	Vouched bool        `json:"copies_vouched_for"`
	Named   []node.Gift `json:"enrolled_donors,omitempty"`
}

// askGifts returns what each enrolled donor gives, if the swarm is run from this data folder.
func askGifts(ctx context.Context, env *environment, root catalog.Key, s *wire.Status) []node.Gift {
	folder, c, err := datadir.OperatorsCatalog(env.dir)
	if isOperator := err == nil && c.Root == root; !isOperator || !s.Enrols {
		return nil
	}
	gifts, err := node.Gifts(ctx, folder)
	if err != nil {
		env.note("The enrolled donors cannot be listed: %v.", err)
	}
	return gifts
}

func writeClaims(w io.Writer, c wire.Claims) {
	fmt.Fprintln(w, "\nWhat peers claim, which nobody has checked:")
	fmt.Fprintf(w, "  Chats waiting for weights: %d", c.WaitingChats)
	if c.WaitingChats > 0 {
		fmt.Fprintf(w, ", late by %.0f s (median) and %.0f s (p99)", float64(c.MedianLateMs)/1000, float64(c.P99LateMs)/1000)
	}
	fmt.Fprintf(w, "\n  Upload in use: %s/s of %s/s\n", units.Bytes(c.SentBytesPerS), units.Bytes(c.UpBytesPerS))
}

func writeGifts(w io.Writer, gifts []node.Gift) {
	if len(gifts) > 0 {
		fmt.Fprintln(w, "\nENROLLED DONOR\tDISK\tIN USE\tSENT SINCE ITS START")
	}
	for _, g := range gifts {
		if g.Online {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", g.Name, units.Bytes(g.DiskBytes), units.Bytes(g.HeldBytes), units.Bytes(g.SentBytes))
		} else {
			fmt.Fprintf(w, "%s\taway\t-\t-\n", g.Name)
		}
	}
}
