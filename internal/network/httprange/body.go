package httprange

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"
)

// body reads a response's bytes. Its timeout runs only during a read, so
// that a slow caller is never blamed on the server.
type body struct {
	ctx      context.Context
	file     *File
	from     io.ReadCloser
	left     int64
	watchdog *time.Timer
	// end cancels the request, and frees its slot.
	end func()
}

// failed forgets the redirect that led to a failed request, unless the failure says nothing against it.
func (b *body) failed(err error) {
	if !errors.Is(err, context.Canceled) && !errors.Is(err, errCrowded) {
		b.file.ForgetRedirect()
	}
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if err := b.file.client.cfg.Halted(); err != nil {
		return 0, err
	}
	b.watchdog.Reset(b.file.client.cfg.Silence)
	defer b.watchdog.Stop()
	n, err := b.from.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	b.file.client.overhead.receivedBytes.Add(-int64(n))
	switch {
	case err == nil || b.left == 0:
		return n, nil
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	default:
		err = cmp.Or(context.Cause(b.ctx), err)
	}
	b.failed(err)
	return n, err
}

func (b *body) Close() error {
	defer b.end()
	return b.from.Close()
}
