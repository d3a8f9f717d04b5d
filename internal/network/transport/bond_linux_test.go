package transport

import (
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

// An optionLog is a Stack's TCP connection that only remembers its options.
type optionLog struct {
	TCPConn
	options map[int]int
}

func (c optionLog) SetTCPOption(option, value int) { c.options[option] = value }

func TestALaneOfABondQueuesOneFrameAndRepeatsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := make(map[int]int)
		lane, _ := pipedStreams(t, 0)
		lane.tcp = optionLog{options: options}
		b := newBond(&Stream{}, testWindowBytes, nil)
		defer b.abort()
		b.attach(lane, func() {})
		b.setFrameBytes(10 * tcpPayloadBytes)
		timeoutUs := options[unix.TCP_RTO_MIN_US]
		if options[unix.TCP_NOTSENT_LOWAT] != 10*tcpPayloadBytes || timeoutUs == 0 || timeoutUs >= 200_000 {
			t.Errorf("its options are %v", options)
		}
	})
}
