//go:build linux

package netns

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
)

// An Internet is a bridge, called net, in a namespace of its own. Whatever is plugged
// into it has a /24 to itself within 198.18.0.0/15, the range reserved for such tests.
// It is safe for concurrent use.
type Internet struct {
	*Namespace

	mu     sync.Mutex
	spaces []*Namespace
	plugs  int
}

// A Host is a machine with one device, eth0.
type Host struct {
	*Namespace
	Addr netip.Addr
	// Plug names the network device at the other end of the host's cable, which is on the Internet or on its Router.
	Plug string
}

// A Router joins a home, on its bridge lan, to the Internet, on its device eth0.
// Every home is 192.168.1.0/24.
type Router struct {
	*Namespace
	// Addr is the router's public address.
	Addr netip.Addr
	Plug string

	internet *Internet
	// hosts is how many hosts the home has. The Internet's lock guards it.
	hosts int
}

// NAT is how a Router chooses the outer port of a flow.
type NAT string

// The kinds of NAT, as nftables spells them.
const (
	// Cone is a NAT that keeps a packet's source port if it can.
	Cone NAT = "masquerade"
	// Symmetric is a NAT that draws a new source port for each destination.
	Symmetric NAT = "masquerade fully-random"
)

// routerRules let nothing in that was not asked for. The input chain matters: without
// it, a punch's first packet would be tracked as a flow to the router itself, and take
// the port that the reply needs.
const routerRules = `
table ip router {
	chain prerouting  { type nat hook prerouting priority dstnat; }
	chain postrouting { type nat hook postrouting priority srcnat; oifname eth0 %s; }
	chain input       { type filter hook input priority filter; iifname eth0 drop; }
	chain forward {
		type filter hook forward priority filter
		iifname eth0 ct state established,related accept
		iifname eth0 ct status dnat accept
		iifname eth0 drop
	}
}`

// NewInternet returns an empty Internet, or an error that wraps ErrUnavailable.
func NewInternet() (*Internet, error) {
	in := new(Internet)
	var err error
	in.Namespace, err = in.newSpace()
	if err == nil {
		err = errors.Join(in.IP("link add net up type bridge"), in.Nft("list ruleset"))
	}
	if err != nil {
		in.Close()
		return nil, err
	}
	return in, nil
}

// Close removes every namespace, and kills what runs in them.
func (in *Internet) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, ns := range in.spaces {
		ns.Close()
	}
	in.spaces = nil
}

func (in *Internet) newSpace() (*Namespace, error) {
	ns, err := New()
	if err == nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.spaces = append(in.spaces, ns)
	}
	return ns, err
}

func (in *Internet) next(count *int, most int) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if *count == most {
		return 0, fmt.Errorf("a network has room for only %d machines", most)
	}
	*count++
	return *count, nil
}

// Host adds a machine that anybody can dial.
func (in *Internet) Host() (*Host, error) {
	n, addr, err := in.nextAddr()
	if err != nil {
		return nil, err
	}
	return in.plugIn(in.Namespace, "net", n, addr)
}

// UncabledHost adds a machine that has a public address but is not on the bridge.
// makeDevice is called inside it to make eth0, whose packets the caller must carry.
func (in *Internet) UncabledHost(makeDevice func(name string) error) (*Host, error) {
	_, addr, err := in.nextAddr()
	if err != nil {
		return nil, err
	}
	ns, err := in.newSpace()
	if err != nil {
		return nil, err
	}
	if err := ns.Do(func() error { return makeDevice("eth0") }); err != nil {
		return nil, err
	}
	return &Host{Namespace: ns, Addr: addr.Addr()}, ns.IP(fmt.Sprintf("addr add %s dev eth0", addr), "link set eth0 up")
}

func (in *Internet) nextAddr() (n int, addr netip.Prefix, err error) {
	n, err = in.next(&in.plugs, 511)
	return n, netip.PrefixFrom(netip.AddrFrom4([4]byte{198, byte(18 + n/256), byte(n), 1}), 15), err
}

// plugIn makes a machine, and cables it to a bridge.
func (in *Internet) plugIn(at *Namespace, bridge string, n int, addr netip.Prefix) (*Host, error) {
	ns, err := in.newSpace()
	if err != nil {
		return nil, err
	}
	h := &Host{Namespace: ns, Addr: addr.Addr(), Plug: fmt.Sprintf("plug%d", n)}
	err = at.IP(fmt.Sprintf("link add %s up master %s type veth peer name eth0 netns %d", h.Plug, bridge, ns.thread))
	if err != nil {
		return nil, err
	}
	if err := ns.IP(fmt.Sprintf("addr add %s dev eth0", addr), "link set eth0 up"); err != nil {
		return nil, err
	}
	return h, errors.Join(ns.awaitRunning("eth0"), at.awaitRunning(h.Plug), at.awaitRunning(bridge))
}

// awaitRunning returns once a device passes packets. The kernel acts on a new carrier in the background, seconds later if it is
// busy, and drops what is sent until then. Asking about the device makes a recent kernel act at once.
func (ns *Namespace) awaitRunning(device string) error {
	const script = `until ip link show dev "$0" | grep -Eq "state (UP|UNKNOWN)"; do sleep 0.01; done`
	return ns.Run("", "timeout", "60", "sh", "-c", script, device)
}

// Router adds an empty home.
func (in *Internet) Router(nat NAT) (*Router, error) {
	h, err := in.Host()
	if err != nil {
		return nil, err
	}
	return in.MakeRouter(h, nat)
}

// MakeRouter turns a machine with a public address into the Router of an empty home.
func (in *Internet) MakeRouter(h *Host, nat NAT) (*Router, error) {
	r := &Router{Namespace: h.Namespace, Addr: h.Addr, Plug: h.Plug, internet: in}
	return r, errors.Join(
		// Left to itself a bridge takes its lowest port's MAC address, and so may change it as hosts join.
		// A packet sent to the old one is tracked without NAT, and its flow never gets an answer.
		r.IP("link add lan address 02:00:00:00:00:01 up type bridge", fmt.Sprintf("addr add %s/24 dev lan", r.Inner())),
		r.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }),
		r.Nft(fmt.Sprintf(routerRules, nat)),
	)
}

// Inner returns the Router's address in its home.
func (*Router) Inner() netip.Addr { return netip.AddrFrom4([4]byte{192, 168, 1, 1}) }

// Host adds a machine to the home.
func (r *Router) Host() (*Host, error) {
	n, err := r.internet.next(&r.hosts, 250)
	if err != nil {
		return nil, err
	}
	addr := netip.AddrFrom4([4]byte{192, 168, 1, byte(1 + n)})
	h, err := r.internet.plugIn(r.Namespace, "lan", n, netip.PrefixFrom(addr, 24))
	if err != nil {
		return nil, err
	}
	return h, h.IP(fmt.Sprintf("route add default via %s", r.Inner()))
}
