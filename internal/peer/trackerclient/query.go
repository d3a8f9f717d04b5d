package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Lookup returns the sources of each slice, the best first and the seed last. It also lets the tracker name this node to others
// as one that is fetching those slices. An empty list does not prove that nobody has a slice: ask again, and another tracker
// will answer. If no tracker answers, every list holds the peers that the node remembers. If the trackers want a pause, it returns ErrPaused.
func (c *Client) Lookup(ctx context.Context, refs []manifest.Ref, class wire.Class) ([][]wire.Source, error) {
	lists := make([][]wire.Source, 0, len(refs))
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		found, err := c.lookup(ctx, &wire.Lookup{Class: class, Refs: slices.Clone(batch), Unlisted: c.private})
		if err != nil {
			remembered, err := c.fallBack(err)
			if err != nil {
				return nil, err
			}
			for range batch {
				found = append(found, slices.Clone(remembered))
			}
		}
		lists = append(lists, found...)
	}
	return lists, nil
}

func (c *Client) lookup(ctx context.Context, query *wire.Lookup) ([][]wire.Source, error) {
	c.mu.Lock()
	detour := c.searches.detour(query.Refs, time.Now())
	c.mu.Unlock()

	subj := about(query.Refs[0].Model)
	subj.preferred += detour
	found, err := c.sources(ctx, subj, query, len(query.Refs))
	if errors.Is(err, ErrPaused) {
		return nil, err
	}
	noted := found
	if err != nil {
		noted = make([][]wire.Source, len(query.Refs))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.searches.note(query, noted, detour, time.Now())
	return found, err
}

// Holders returns, for each slice, some of the other donors and seeds that a tracker says have all of it. The trackers take
// turns to be asked, so that one whose answers are false cannot hide the holders for good.
func (c *Client) Holders(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
	lists, err := c.PossibleHolders(ctx, refs)
	for i := range lists {
		lists[i] = slices.DeleteFunc(lists[i], func(s wire.Source) bool { return !s.Whole })
	}
	return lists, err
}

// PossibleHolders is like Holders, but also returns the donors that only may have a slice.
func (c *Client) PossibleHolders(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
	return c.holders(ctx, refs, true)
}

// AnyHolders is like PossibleHolders, but also returns the donors that enrolment leaves out.
func (c *Client) AnyHolders(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
	return c.holders(ctx, refs, false)
}

func (c *Client) holders(ctx context.Context, refs []manifest.Ref, keepers bool) (lists [][]wire.Source, _ error) {
	turn := c.holdersAsked.Add(1) - 1
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		query := &wire.Lookup{Class: wire.ClassExtra, Refs: slices.Clone(batch), Unlisted: true, Keepers: keepers}
		subj := about(batch[0].Model)
		subj.preferred += turn
		found, err := c.sources(ctx, subj, query, len(batch))
		if err != nil {
			return nil, err
		}
		for _, list := range found {
			lists = append(lists, slices.DeleteFunc(list, func(s wire.Source) bool { return s.Role != wire.Donor && !c.book.isSeed(s.ID) }))
		}
	}
	return lists, nil
}

// Neighbours returns up to n peers that this node can reach, and that have or
// are fetching the slices of a model that chats use.
func (c *Client) Neighbours(ctx context.Context, model manifest.ModelID, n int) ([]wire.Source, error) {
	query := &wire.FindNeighbours{Model: model, Count: min(n, wire.MaxNeighbours), BirthdayReach: c.host.BirthdayReach()}
	found, err := c.sources(ctx, about(model), query, 1)
	if err != nil {
		remembered, err := c.fallBack(err)
		return remembered[:min(n, len(remembered))], err
	}
	return found[0], nil
}

// Remembered returns the peers that trackers have named, in the form of a tracker's answer and with the seeds last.
func (c *Client) Remembered() []wire.Source { return c.book.sources() }

// Remember adds peers that a seed has named to the address book, beside those that trackers have named.
func (c *Client) Remember(lists [][]wire.Source) { c.book.note(lists, time.Now()) }

// fallBack returns the remembered peers in place of the answer to a failed query. It returns the query's error if there are none,
// or if the query was cancelled or must wait.
func (c *Client) fallBack(err error) ([]wire.Source, error) {
	unanswered := !errors.Is(err, context.Canceled) && !errors.Is(err, ErrPaused)
	if remembered := c.book.sources(); len(remembered) > 0 && unanswered {
		return remembered, nil
	}
	return nil, err
}

func (c *Client) sources(ctx context.Context, subj subject, query wire.Message, lists int) ([][]wire.Source, error) {
	answer, err := ask[*wire.Sources](ctx, c, subj, query)
	if err != nil {
		return nil, err
	}
	if len(answer.Lists) != lists {
		return nil, fmt.Errorf("%w: a tracker answered a lookup with %d lists of sources, but %d were asked for", wire.ErrMalformed, len(answer.Lists), lists)
	}
	self := c.host.Self().ID
	for i, list := range answer.Lists {
		answer.Lists[i] = slices.DeleteFunc(list, func(s wire.Source) bool { return s.ID == self })
	}
	if !c.forgetful {
		c.book.note(answer.Lists, time.Now())
	}
	return answer.Lists, nil
}
