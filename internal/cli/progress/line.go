// Package progress shows a waiting user what Kestrel is doing. It writes to standard error, and does not disturb a reply on
// standard output.
package progress

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	redrawEvery = 200 * time.Millisecond
	// quietEvery is how often a status is logged when there is no terminal to redraw.
	quietEvery = 15 * time.Second
)

// These constants are the ANSI escape sequences that draw the status line. The status is drawn on the row below the cursor,
// and the cursor stays at the end of the reply so far.
const (
	// down and up move the cursor one row, in the same column. At the bottom of the screen, down scrolls.
	down    = "\x1bD"
	up      = "\x1b[A"
	save    = "\x1b7"
	restore = "\x1b8"
	// eraseOnward erases from the cursor to the end of the screen. That works even if typing ahead has moved the cursor into
	// the status.
	eraseOnward = "\x1b[J"
	// wrap moves the cursor from the end of a full row to the next row. Terminals cannot save or erase from the end of a
	// full row.
	wrap  = " \b"
	dim   = "\x1b[2m"
	plain = "\x1b[0m"
)

// Line is one line of status that is redrawn in place. It is safe for concurrent use.
type Line struct {
	w io.Writer
	// width returns the terminal's width in columns. It is nil if w is not a terminal.
	width func() int

	mu    sync.Mutex
	drawn bool
	// column counts the characters that have been printed on the terminal since the last newline.
	column   int
	loggedAt time.Time
}

// NewLine returns a Line on w, which need not be a terminal.
func NewLine(w io.Writer) *Line {
	l := &Line{w: w, loggedAt: time.Now()}
	if IsTerminal(w) && os.Getenv("TERM") != "dumb" {
		l.width = func() int {
			if width, _, err := term.GetSize(int(w.(*os.File).Fd())); err == nil && width > 1 {
				return width
			}
			return 80
		}
	}
	return l
}

// Show replaces the status that is on the line. Without a terminal, it prints at most one status in each quietEvery.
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
	width := l.width()
	if l.column > 0 && l.column%width == 0 {
		fmt.Fprint(l.w, wrap)
		l.column = 0
	}
	fmt.Fprintf(l.w, eraseOnward+down+up+save+down+"\r"+dim+"%.*s"+plain+restore, width-1, status)
	l.drawn = true
}

// Keep calls status regularly and shows its result, until stop is called. An empty result clears the line.
func (l *Line) Keep(ctx context.Context, status func(context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() {
		defer l.Clear()
		for range ctxtime.Tick(ctx, redrawEvery) {
			if text := status(ctx); text != "" {
				l.Show(text)
			} else {
				l.Clear()
			}
		}
	})
	return func() { cancel(); keeping.Wait() }
}

// Clear erases the status.
func (l *Line) Clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clear()
}

func (l *Line) clear() {
	if l.drawn {
		fmt.Fprint(l.w, eraseOnward)
		l.drawn = false
	}
}

// Print erases the status, and then writes text to out, which may be the same terminal. A terminal gets the text as
// Visible gives it, and anything else gets its exact bytes.
func (l *Line) Print(out io.Writer, text string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clear()
	if IsTerminal(out) {
		text = Visible(text)
		lastRow := strings.LastIndexByte(text, '\n') + 1
		if lastRow > 0 {
			l.column = 0
		}
		l.column += utf8.RuneCountInString(text[lastRow:])
	}
	_, err := io.WriteString(out, text)
	return err
}

// IsTerminal reports whether a reader or a writer is a terminal.
func IsTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}
