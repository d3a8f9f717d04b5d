// Package progress tells a waiting person why, on standard error, without disturbing a reply on standard output.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// quietEvery is how often a status is logged when there is no terminal to redraw.
const quietEvery = 15 * time.Second

// Terminal controls. The status is drawn under the cursor, which stays at the end of the reply so far.
const (
	down, up      = "\x1bD", "\x1b[A" // down scrolls at the bottom, and neither changes the column
	save, restore = "\x1b7", "\x1b8"
	eraseLine     = "\r\x1b[2K"
	dim, plain    = "\x1b[2m", "\x1b[0m"
)

// Line is one line of status that is redrawn in place. It is safe for concurrent use.
type Line struct {
	w     io.Writer
	width func() int // of the terminal; nil if there is none

	mu       sync.Mutex
	drawn    bool
	loggedAt time.Time
}

// NewLine returns a Line on w, which need not be a terminal.
func NewLine(w io.Writer) *Line {
	l := &Line{w: w, loggedAt: time.Now()}
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) && os.Getenv("TERM") != "dumb" {
		l.width = func() int {
			if width, _, err := term.GetSize(int(f.Fd())); err == nil && width > 1 {
				return width
			}
			return 80
		}
	}
	return l
}

// Show replaces the status.
func (l *Line) Show(status string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.width == nil {
		if time.Since(l.loggedAt) >= quietEvery {
			l.loggedAt = time.Now()
			fmt.Fprintln(l.w, status)
		}
		return
	}
	// A status that wrapped could not be erased.
	fmt.Fprintf(l.w, down+up+save+down+eraseLine+dim+"%.*s"+plain+restore, l.width()-1, status)
	l.drawn = true
}

// Clear erases the status.
func (l *Line) Clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clear()
}

func (l *Line) clear() {
	if l.drawn {
		fmt.Fprint(l.w, save+down+eraseLine+restore)
		l.drawn = false
	}
}

// Print writes text to out, which may be the same terminal, with the status out of its way.
func (l *Line) Print(out io.Writer, text string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clear()
	_, err := io.WriteString(out, text)
	return err
}
