package engine

import "strings"

// Stopper ends a reply at the first of a request's stop strings, even one that
// spans several pieces. No part of a stop string is ever let through.
type Stopper struct {
	stops []string
	// held is text that has not been let through yet, because it might be the start of a stop
	// string.
	held  string
	found string
}

// NewStopper returns a Stopper for one reply. It ignores empty stop strings.
func NewStopper(stops []string) *Stopper {
	s := new(Stopper)
	for _, stop := range stops {
		if stop != "" {
			s.stops = append(s.stops, stop)
		}
	}
	return s
}

// Feed takes the reply's next piece. It returns the text that is now safe to
// emit, which may be none, and whether the reply has ended.
func (s *Stopper) Feed(piece string) (text string, stopped bool) {
	text = s.held + piece
	s.held = ""
	end := len(text)
	for _, stop := range s.stops {
		if i := strings.Index(text, stop); i >= 0 && i < end {
			end = i
			s.found = stop
			stopped = true
		}
	}
	if stopped {
		return text[:end], true
	}
	for i := range len(text) {
		for _, stop := range s.stops {
			if strings.HasPrefix(stop, text[i:]) {
				s.held = text[i:]
				return text[:i], false
			}
		}
	}
	return text, false
}

// Found returns the stop string that ended the reply, if one did.
func (s *Stopper) Found() string { return s.found }

// Rest returns the text that is still held back. Call it when a reply ends without reaching a stop
// string.
func (s *Stopper) Rest() string { return s.held }
