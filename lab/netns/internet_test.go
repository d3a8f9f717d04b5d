//go:build linux

package netns_test

import (
	"fmt"
	"net"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
)

func TestANewHostsCableIsAlreadyRunning(t *testing.T) {
	netnstest.Require(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := func(name string) func() error {
		return func() error {
			device, err := net.InterfaceByName(name)
			if err == nil && device.Flags&net.FlagRunning == 0 {
				err = fmt.Errorf("%s is not running yet", name)
			}
			return err
		}
	}
	in, err := netns.NewInternet()
	check(err)
	defer in.Close()
	for range 5 {
		router, err := in.Router(netns.Cone)
		check(err)
		host, err := router.Host()
		check(err)
		check(host.Do(running("eth0")))
		check(router.Do(running(host.Plug)))
		check(router.Do(running("lan")))
	}
}
