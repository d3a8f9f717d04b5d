package httprange

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"
)

// crawlBytes is how much an answer must bring in each Config.Silence of waiting, or its remainder is asked for again.
const crawlBytes = 32 << 10

// body reads a response's bytes. Its timeout runs only during a read, so
// that a slow caller is never blamed on the server.
type body struct {
	ctx      context.Context
	file     *File
	from     io.ReadCloser
	left     int64
	watchdog *time.Timer
	// waited is how long reads have waited for recentBytes, which starts again from zero at crawlBytes.
	waited      time.Duration
	recentBytes int
	// end cancels the request, and frees its slot.
	end func()
}

// failed forgets the redirect that led to a failed request, unless the failure says nothing against it.
func (b *body) failed(err error) {
	if !errors.Is(err, context.Canceled) && !errors.Is(err, errCrowded) {
		b.file.ForgetRedirect()
	}
	// Whatever silenced this connection, such as a change of address, has probably silenced the idle ones too.
	if errors.Is(err, errSilent) || errors.Is(err, context.DeadlineExceeded) {
		cmp.Or(b.file.client.parent, b.file.client).Close()
	}
}

func (b *body) Read(p []byte) (int, error) {
	// A crawling answer ends early, like one that has only the start of its range. The rest then comes over another connection.
	if b.left == 0 || b.waited > b.file.client.cfg.Silence {
		return 0, io.EOF
	}
	if err := b.file.client.cfg.Halted(); err != nil {
		return 0, err
	}
	b.watchdog.Reset(b.file.client.cfg.Silence)
	defer b.watchdog.Stop()
	began := time.Now()
	n, err := b.from.Read(p[:min(int64(len(p)), b.left)])
	b.notePace(n, time.Since(began))
	b.left -= int64(n)
	b.file.client.overhead.receivedBytes.Add(-int64(n))
	switch {
	case err == nil || b.left == 0:
		return n, nil
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	default:
		err = cmp.Or(context.Cause(b.ctx), b.file.client.cfg.Halted(), err)
	}
	b.failed(err)
	return n, err
}

func (b *body) notePace(bytes int, waited time.Duration) {
	b.waited += waited
	b.recentBytes += bytes
	if b.recentBytes >= crawlBytes {
		b.waited = 0
		b.recentBytes = 0
	}
}

func (b *body) Close() error {
	defer b.end()
	return b.from.Close()
}
