//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// routerQueue is what each direction of a link holds before it drops packets.
	// As in most home routers it is one queue, shared by all connections.
	routerQueue = 100 * time.Millisecond

	// burstTime is how late the kernel's timer may be without loss of rate.
	burstTime  = 4 * time.Millisecond
	leastBurst = 2 * 1514 // bytes

	// cableMAC is the address of both ends of every cable to the backbone. With
	// ARP off a frame goes to its sender's address, and no first packet waits.
	cableMAC = "02:00:00:00:00:01"

	firstTable = 1000 // routing tables below it may have meanings
)

// site is one node's place on the network.
type site struct {
	*plan.Node
	host        *netns.Host
	public      netip.Addr
	plug        string // its cable's end on the Internet, which carries its downlink
	tun         int    // the descriptor of the device that carries its uplink
	unpunchable []bool // by node: no punch between the two gets through

	live  atomic.Bool
	side  atomic.Uint64 // sites reach each other if theirs are equal
	meter meter
}

// makeRouter has the Internet forward packets by routes instead of its bridge.
func makeRouter(in *netns.Internet) error {
	set := func(name, value string) error { return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) }
	return in.Do(func() error {
		return errors.Join(set("ip_forward", "1"), set("conf/all/rp_filter", "0"), set("conf/default/rp_filter", "0"))
	})
}

// newSite makes a node's machine, and routes all that it sends through a tun device.
func newSite(in *netns.Internet, node *plan.Node) (*site, error) {
	s := &site{Node: node}
	outer, err := s.addMachine(in)
	if err != nil {
		return nil, err
	}
	if err := in.Do(func() (err error) { s.tun, err = openTun(s.tunName()); return err }); err != nil {
		return nil, err
	}
	table := firstTable + s.ID
	err = errors.Join(
		outer.IP("link set eth0 arp off address "+cableMAC),
		in.IP(
			fmt.Sprintf("link set %s nomaster arp off address %s", s.plug, cableMAC),
			fmt.Sprintf("link set %s up txqueuelen 10000", s.tunName()),
			fmt.Sprintf("rule add iif %s table %d", s.plug, table),
			fmt.Sprintf("route add default dev %s table %d", s.tunName(), table),
			fmt.Sprintf("route add %s dev %s", s.public, s.plug),
		),
	)
	if err != nil {
		return nil, errors.Join(err, unix.Close(s.tun))
	}
	return s, nil
}

// addMachine makes the node's machine, and its router if it has one. It returns
// whichever of them faces the Internet.
func (s *site) addMachine(in *netns.Internet) (outer *netns.Namespace, err error) {
	// Most systems use cubic. BBR, which some kernels default to, keeps queues
	// short and would hide what they cost. The lock keeps kestrel from asking for it.
	const cubic = "route replace 198.18.0.0/15 %s congctl lock cubic"
	if s.NAT == scenario.Open {
		if s.host, err = in.Host(); err != nil {
			return nil, err
		}
		s.public, s.plug = s.host.Addr, s.host.Plug
		return s.host.Namespace, s.host.IP(fmt.Sprintf(cubic, "dev eth0"))
	}
	router, err := in.Router(map[scenario.NAT]netns.NAT{scenario.Cone: netns.Cone, scenario.Symmetric: netns.Symmetric}[s.NAT])
	if err != nil {
		return nil, err
	}
	if s.host, err = router.Host(); err != nil {
		return nil, err
	}
	s.public, s.plug = router.Addr, router.Plug
	return router.Namespace, s.host.IP(fmt.Sprintf(cubic, "via "+router.Inner().String()))
}

func (s *site) tunName() string { return fmt.Sprintf("tun%d", s.ID) }

func (s *site) delay() time.Duration {
	return time.Duration(s.Link.DelayMs * float64(time.Millisecond))
}

// caps returns the tc commands that set the site's rates to factor times the plan's.
func (s *site) caps(factor float64) string {
	limit := func(device string, mbit float64) string {
		bytesPerS := max(1, mbit*factor*1e6/8)
		burst := max(leastBurst, bytesPerS*burstTime.Seconds())
		return fmt.Sprintf("qdisc replace dev %s root tbf rate %.0fbps burst %.0f latency %dms\n",
			device, bytesPerS, burst, routerQueue.Milliseconds())
	}
	return limit(s.tunName(), s.Link.UpMbit) + limit(s.plug, s.Link.DownMbit)
}

// reaches reports whether a packet from s gets to another site now.
func (s *site) reaches(to *site) bool {
	return s.live.Load() && to.live.Load() && s.side.Load() == to.side.Load() && !s.unpunchable[to.ID]
}
