//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A history is what decides which version of the side model a turn should have had.
type history struct {
	// listings lists the changes to the side model, the oldest first.
	listings []event
	faults   []event
}

func newHistory(record []event) history {
	var h history
	for _, e := range record {
		switch {
		case e.Listing != nil:
			h.listings = append(h.listings, e)
		case e.Fault != nil:
			h.faults = append(h.faults, e)
		}
	}
	return h
}

// check returns an error if a turn had the wrong version of the side model, or did not say truly which it had.
func (h history) check(e event, slack time.Duration) error {
	t := e.Turn
	if t.blamesTheOperator() && h.undisturbed(e) {
		return fmt.Errorf("the model was listed and did not change, but the chatter said: %s", t.Error)
	}
	if t.Versions == nil || t.Reply == "" {
		return nil
	}
	last := h.lastListing(t.Named.Version, e.Ended)
	switch {
	case last < 0:
		return fmt.Errorf("the answer names version %q, which was not published", t.Named.Version)
	case !t.agreesWith(t.Versions[h.listings[last].Listing.Index]):
		return fmt.Errorf("the answer names %s, but has another version's reply", t.Named.Version)
	case last == len(h.listings)-1:
		return nil
	}

	retirement := h.listings[last+1]
	claimsNewest := t.Named.Confirmed && t.Named.Retired == ""
	if age := e.Began.Sub(retirement.Ended); claimsNewest && age > defaultPatience+slack {
		return fmt.Errorf("%s was confirmed as the newest %v after it was retired", t.Named.Version, age)
	}
	// A chatter that was restarted after its catalogue was read may have come back with an older one.
	knew := t.Catalog >= retirement.Listing.Catalog && !h.wasRestarted(e)
	switch {
	case !knew:
		return nil
	case h.listings[last].Listing.Forged:
		return errors.New("the thief's version answered, although the chatter knew of the theft")
	case t.Named.Retired == "":
		return fmt.Errorf("the chatter knew that %s was retired, and did not say so", t.Named.Version)
	case t.Named.Retired == "replaced" && !h.withdrawnAt(t.Catalog) && h.hadTracker(e):
		return fmt.Errorf("%s answered, although the chatter knew of its replacement and had a tracker", t.Named.Version)
	}
	return nil
}

// undisturbed reports whether the side model was listed throughout a turn, in a version that the chatter knew of beforehand.
func (h history) undisturbed(e event) bool {
	for _, l := range slices.Backward(h.listings) {
		if l.Began.Before(e.Ended) {
			return l.Listing.Version != "" && e.Turn.Catalog >= l.Listing.Catalog && !h.wasRestarted(e)
		}
	}
	return false
}

// lastListing returns the index of the last listing of a version that began before a time, or -1.
func (h history) lastListing(version string, before time.Time) int {
	for i, e := range slices.Backward(h.listings) {
		if version != "" && e.Listing.Version == version && e.Began.Before(before) {
			return i
		}
	}
	return -1
}

// withdrawnAt reports whether a version of the catalogue lacks the side model.
func (h history) withdrawnAt(catalog int64) bool {
	for _, e := range slices.Backward(h.listings) {
		if e.Listing.Catalog <= catalog {
			return e.Listing.Version == ""
		}
	}
	return true
}

// hadTracker reports whether a turn's chatter surely had a tracker to talk to. A connection
// outlasts the path beneath it, so the path must have been sound for some time before the turn too.
func (h history) hadTracker(e event) bool {
	from := e.Began.Add(-noticeDeath)
	calm := func(node string) bool { return !h.hadFault(node, from, e.Ended) }
	anyTrackerCalm := calm(tracker+"0") || calm(tracker+"1")
	return e.Turn.Trackers > 0 && calm(e.Node) && calm(theNetwork) && anyTrackerCalm
}

// wasRestarted reports whether a turn's chatter may have been restarted during it.
func (h history) wasRestarted(e event) bool {
	return slices.ContainsFunc(h.faults, func(f event) bool {
		isRestart := slices.Contains(restarts, f.Fault.Kind) || f.Fault.Kind == upgrade || f.Fault.Kind == powerCut
		return isRestart && f.Node == e.Node && f.Began.Before(e.Ended) && e.Began.Before(f.Ended)
	})
}

// hadFault reports whether a node suffered any fault between two times.
func (h history) hadFault(node string, from, to time.Time) bool {
	return slices.ContainsFunc(h.faults, func(f event) bool {
		return f.Node == node && f.Began.Before(to) && from.Before(f.Ended)
	})
}
