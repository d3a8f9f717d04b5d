package httprange

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// body reads a response's bytes. Its timeout runs only during a read, so
// that a slow caller is never blamed on the server.
type body struct {
	ctx  context.Context
	file *File
	from io.ReadCloser
	left int64
	// cancel ends the request, and release frees its slot.
	cancel    context.CancelCauseFunc
	release   func()
	allowance allowance
	// peer is the address and port at the other end of the request's latest connection, or nil if it has had none.
	peer atomic.Pointer[string]
}

// watch cancels the request unless the function that it returns is called within a time.
func (b *body) watch(limit time.Duration) (stop func() bool) {
	cause := errLagging
	if limit >= b.allowance.silence {
		cause = errSilent
	}
	return time.AfterFunc(limit, func() { b.cancel(cause) }).Stop
}

// failed forgets the redirect that led to a failed request, unless the failure says nothing against it. It reports
// whether the failure came from an address that was only dialled in place of a slow one.
func (b *body) failed(err error) (atSubstitute bool) {
	isLagging := errors.Is(err, errLagging)
	isSilent := errors.Is(err, errSilent) || errors.Is(err, context.DeadlineExceeded)
	if !errors.Is(err, context.Canceled) && !errors.Is(err, errCrowded) && !isLagging {
		b.file.ForgetRedirect()
		atSubstitute = !isSilent && b.file.client.turnBack(b.peer.Load())
	}
	// Whatever silenced this connection, such as a change of address, has probably silenced the idle ones too.
	if isSilent || (isLagging && b.allowance.hurries > 0) {
		client := cmp.Or(b.file.client.parent, b.file.client)
		if peer := b.peer.Load(); peer != nil {
			client.detour.noteSilent(*peer)
		}
		client.Close()
	}
	return atSubstitute
}

// Read returns errLagging if the rest of the range should be asked for on another connection.
func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if err := b.file.client.cfg.Halted(); err != nil {
		return 0, err
	}
	limit := b.allowance.left()
	if !b.allowance.mayHurry() {
		limit = b.allowance.silence // So a silence fails the request, and is not taken for a crawl.
	}
	defer b.watch(limit)()
	began := time.Now()
	n, err := b.from.Read(p[:min(int64(len(p)), b.left)])
	b.allowance.read(n, time.Since(began))
	b.left -= int64(n)
	b.file.client.overhead.receivedBytes.Add(-int64(n))
	switch {
	case b.left == 0:
		b.allowance.pace.hasRecord.Store(true)
		return n, nil
	case err == nil && b.allowance.left() > 0:
		return n, nil
	case err == nil:
		err = errLagging
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	default:
		err = cmp.Or(context.Cause(b.ctx), b.file.client.cfg.Halted(), err)
	}
	b.failed(err)
	return n, err
}

func (b *body) Close() error {
	defer b.release()
	defer b.cancel(nil)
	return b.from.Close()
}
