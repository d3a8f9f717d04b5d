package httprange

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

func TestNoAddressIsPermittedWhileTheOwnOnesCannotBeListed(t *testing.T) {
	for failure, isPermitted := range map[error]bool{syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EAFNOSUPPORT: true} {
		err := permitAmong(func() ([]net.Addr, error) { return nil, failure }, netip.MustParseAddr("2001:db8::7"), []string{"203.0.113.1:1"})
		if (err == nil) != isPermitted || errors.Is(err, ErrForbidden) {
			t.Errorf("after %v, got %v", failure, err)
		}
	}
}
