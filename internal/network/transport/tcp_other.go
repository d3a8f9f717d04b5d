//go:build !linux && !darwin

package transport

// limitUnsent does nothing: this system has no such socket option.
func limitUnsent(TCPConn) {}

// limitUnsentTo makes a carrier of a bond refuse a frame that another could send sooner. This system can bound only its whole
// buffer, which also holds what is in flight, and so needs room for the frames of a long round trip.
func limitUnsentTo(c TCPConn, bytes int) {
	const framesInFlight = 16
	if conn, ok := c.(interface{ SetWriteBuffer(bytes int) error }); ok {
		_ = conn.SetWriteBuffer(framesInFlight * bytes) // The bond works without that, only with more delay.
	}
}
