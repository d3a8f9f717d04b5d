package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSegments keeps the packets of a TCP connection that is about to be dialled as small as QUIC's, in both directions.
// A path may drop larger ones without a word, and Linux then repeats them at the same size for ever.
func limitSegments(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Most paths work without the limit, so an error is ignored.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, tcpSegmentBytes)
	})
}
