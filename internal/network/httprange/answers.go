package httprange

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// Get requests length bytes of the file, starting at offset. It first waits out any backoff that the server has asked
// for. If the server sends only the start of the range, as HTTP allows, or its connection lags, reading the Range asks for the rest.
func (f *File) Get(ctx context.Context, offset, length int64) (*Range, error) {
	a := &answers{ctx: ctx, file: f, offset: offset, left: length}
	first, err := a.ask()
	if err != nil {
		return nil, err
	}
	a.current = first
	whole := *first
	whole.ReadCloser = a
	return &whole, nil
}

// answers reads a range from as many answers as it takes.
type answers struct {
	ctx          context.Context
	file         *File
	current      *Range
	offset, left int64
	// hurries counts the requests that have lagged since provenBytes last came, and sinceHurry the bytes since the last of them.
	hurries    int
	sinceHurry int64
}

// ask returns an answer that has the rest of the range, or the start of that.
func (a *answers) ask() (*Range, error) {
	for {
		r, err := a.file.getOnce(a.ctx, a.offset, a.left, a.hurries)
		switch {
		case err == nil:
			return r, nil
		case errors.Is(err, errLagging):
			a.hurry()
		case !errors.Is(err, errCrowded):
			return nil, fmt.Errorf("%s: %w", a.file.address.Host, err)
		}
	}
}

func (a *answers) hurry() {
	if a.sinceHurry >= provenBytes {
		a.hurries = 0
	}
	a.hurries++
	a.sinceHurry = 0
}

func (a *answers) Read(p []byte) (int, error) {
	n, err := a.current.Read(p)
	a.offset += int64(n)
	a.left -= int64(n)
	a.sinceHurry += int64(n)
	if errors.Is(err, errLagging) {
		a.hurry()
	} else if !errors.Is(err, io.EOF) || a.left == 0 {
		return n, err
	}
	a.current.Close()
	next, err := a.ask()
	// What has come of the range would be lost with it, so a server that only limits its rate is asked again.
	for errors.Is(err, ErrBusy) && a.ctx.Err() == nil && a.file.BusyBriefly() {
		next, err = a.ask()
	}
	if err != nil {
		return n, err
	}
	if next.FileBytes != a.current.FileBytes || next.Version != a.current.Version {
		next.Close()
		return n, a.file.explainChange(next)
	}
	a.current = next
	return n, nil
}

// explainChange returns the error for an answer with another version of the file. An address that was only dialled in place of a
// slow one may have its own copy, with its own ETag, so the next request goes back to ask the usual one.
func (f *File) explainChange(answer *Range) error {
	if f.client.turnBack(answer.peer) {
		return errOtherCopy
	}
	return ErrChanged
}

func (a *answers) Close() error { return a.current.Close() }
