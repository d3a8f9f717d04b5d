package engine

import (
	"slices"
	"strings"
)

// Stopper ends a reply at the first of a request's stop strings, even one that
// spans several pieces. No part of a stop string is ever let through.
type Stopper struct {
	stops []string
	// held is text that has not been let through yet, because it might be the start of a stop
	// string.
	held string
	// unsent is how many bytes at the start of held are no part of the reply. See Precede.
	unsent int
	found  string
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
		return s.release(text[:end]), true
	}
	for i := range len(text) {
		for _, stop := range s.stops {
			if strings.HasPrefix(stop, text[i:]) {
				s.held = text[i:]
				return s.release(text[:i]), false
			}
		}
	}
	return s.release(text), false
}

// release returns text without what Precede has put before it.
func (s *Stopper) release(text string) string {
	n := min(s.unsent, len(text))
	s.unsent -= n
	return text[n:]
}

// Precede takes the white space that has been trimmed from the start of the reply, before its first piece is fed. A stop string
// may begin in that space, but must end in the reply.
func (s *Stopper) Precede(space string) {
	for _, stop := range s.stops {
		for n := len(s.held) + 1; n < len(stop); n++ {
			if strings.HasSuffix(space, stop[:n]) && !s.endsWithin(stop[:n]) {
				s.held = stop[:n]
			}
		}
	}
	s.unsent = len(s.held)
}

// WouldStop reports whether feeding a piece would end the reply.
func (s *Stopper) WouldStop(piece string) bool { return s.endsWithin(s.held + piece) }

func (s *Stopper) endsWithin(text string) bool {
	return slices.ContainsFunc(s.stops, func(stop string) bool { return strings.Contains(text, stop) })
}

// Found returns the stop string that ended the reply, if one did.
func (s *Stopper) Found() string { return s.found }

// Rest returns the text that is still held back. Call it when the content ends, or breaks off,
// without reaching a stop string.
func (s *Stopper) Rest() string {
	rest := s.release(s.held)
	s.held = ""
	return rest
}
