package engine

import "time"

// A LineLimit ends a reply as a Gap's MinIndent and MaxTime ask. The zero value never does.
type LineLimit struct {
	Gap
	// Ended means that the reply has reached a limit.
	Ended bool

	began time.Time
	// indenting means that only spaces and tabs have followed the latest line break, and indent counts them.
	indenting bool
	indent    int
}

// Feed takes the reply's next piece, and returns the part of it that is within the limits.
func (l *LineLimit) Feed(piece string) string {
	if l.began.IsZero() {
		l.began = time.Now()
	}
	for i, c := range piece {
		isSpace := c == ' ' || c == '\t'
		isOutdented := l.indenting && !isSpace && l.indent < l.MinIndent
		if l.Ended = l.Ended || isOutdented; l.Ended {
			return piece[:i]
		}
		l.indenting = c == '\n' || (l.indenting && isSpace)
		l.indent++
		if c == '\n' {
			l.indent = 0
			l.Ended = l.MaxTime > 0 && time.Since(l.began) > l.MaxTime
		}
	}
	return piece
}
