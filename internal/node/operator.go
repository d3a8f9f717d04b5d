package node

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrPlainHTTP means that a model was not read, because anybody on the way from its server could have changed it.
var ErrPlainHTTP = fmt.Errorf("%w: the model would come over plain HTTP from outside this machine's own network, so anybody on the way could choose what you sign; "+
	"use an https address, or give --trust-http if you trust the path", httprange.ErrRefused)

// refuseFar returns ErrPlainHTTP unless an address is in this machine's own network.
func refuseFar(ip netip.Addr) error {
	if !ip.IsValid() || httprange.Beside(nil)(ip) == nil {
		return ErrPlainHTTP
	}
	return nil
}

// publishingClient returns a client for reading a model that has no hashes yet.
func publishingClient(opts publish.Options) *httprange.Client {
	cfg := httprange.Config{
		Hub: httprange.HubFromEnvironment(), KeepTLS: true, PermitPlain: refuseFar,
		Waiting: opts.Waiting, Retrying: opts.Retrying, Allow: opts.Allow, Received: opts.Received,
	}
	if opts.TrustHTTP {
		cfg.PermitPlain = nil
	}
	return httprange.NewClient(cfg)
}

// LocateModel checks that there is a model at a path, a web address or an `hf:` name. It returns the path, or a web
// address that will go on pointing at the same file.
func LocateModel(ctx context.Context, where string, trustHTTP bool) (string, error) {
	if httprange.IsRemote(where) {
		client := publishingClient(publish.Options{TrustHTTP: trustHTTP})
		defer client.Close()
		return client.Locate(ctx, where)
	}
	model, err := gguf.OpenModel(where)
	if err != nil {
		return "", err
	}
	model.Close()
	return where, nil
}

// Publish adds the model at a path, a web address or an `hf:` name to the folder's catalogue, and returns its entry.
func Publish(ctx context.Context, folder *publish.Folder, where string, opts publish.Options) (catalog.Model, error) {
	opts.Facts = func(model gguf.Model) gguf.Facts {
		facts := llama.FactsOf(model)
		facts.Projector = opts.Projector
		facts.Sees = opts.Projector != ""
		return facts
	}
	if !httprange.IsRemote(where) {
		m, err := folder.Publish(ctx, where, opts)
		if err != nil {
			return catalog.Model{}, err
		}
		return catalog.Entry(m), nil
	}
	client := publishingClient(opts)
	defer client.Close()
	address, err := client.Locate(ctx, where)
	if err != nil {
		return catalog.Model{}, err
	}
	if address, err = addressForMembers(ctx, client, folder, address); err != nil {
		return catalog.Model{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return folder.PublishURL(ctx, address, func(address string) (gguf.Source, error) { return client.Open(ctx, address) }, opts)
}

// Fileless is publish.Fileless, with the web client that Publish uses.
func Fileless(ctx context.Context, folder *publish.Folder, c catalog.Catalog, opts publish.Options) []catalog.Model {
	opts.TrustHTTP = true // What is read is only compared with a signed manifest.
	client := publishingClient(opts)
	defer client.Close()
	return publish.Fileless(folder, c, func(address string) (gguf.Source, error) { return client.Open(ctx, address) })
}

// addressForMembers returns the web address to sign for a model, which is never one that the swarm's members would refuse.
func addressForMembers(ctx context.Context, client *httprange.Client, folder *publish.Folder, address string) (string, error) {
	c, err := folder.Catalog()
	if err != nil {
		return "", err
	}
	refusal := httprange.CheckForMembers(address, addrsOf(c.Trackers))
	if refusal == nil {
		return address, nil
	}
	if own, ok := client.OnHub(ctx, address); ok {
		return own, nil
	}
	return "", fmt.Errorf("the model is not published, because no volunteer would fetch it from %s (%w); "+
		"publish the file itself or a public address, or unset HF_ENDPOINT if it names that server", address, refusal)
}

// Peers asks the trackers which subnets download and upload the most. Given a subnet, it asks for the peers in it
// instead.
func Peers(ctx context.Context, folder *publish.Folder, within netip.Prefix) (*wire.Peers, error) {
	host, c, err := operatorHost(folder)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return trackerclient.Peers(ctx, host, c.Trackers, within)
}

// Announce sends a signed catalogue to the folder's trackers, which pass it on to every node at once. The error names the
// trackers that did not get it. A running seed sends the catalogue too, but cannot tell the operator whether that
// worked. If any trackers are given, it sends the catalogue to those instead.
func Announce(ctx context.Context, folder *publish.Folder, envelope []byte, trackers ...wire.Peer) error {
	host, c, err := operatorHost(folder)
	if err != nil {
		return err
	}
	defer host.Close()
	if len(trackers) > 0 {
		c.Trackers = WithLocalAddrs(trackers)
	}
	signed, err := catalog.Inspect(envelope)
	if err != nil {
		return err
	}
	return trackerclient.Announce(ctx, host, c.Trackers, envelope, signed.Version)
}

// operatorHost returns a host that uses the catalogue's signing key as its identity, so that trackers recognise the
// operator.
func operatorHost(folder *publish.Folder) (*network.Host, catalog.Catalog, error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, c, err
	}
	signer, err := folder.Signer()
	if err != nil {
		return nil, c, err
	}
	c.Trackers = WithLocalAddrs(c.Trackers)
	// The ticket gets the host in at a tracker that knows another signing key.
	invite, _ := folder.Invite() // The catalogue has just been read.
	host, err := network.New(network.Config{Key: signer.Private(), Ticket: invite.Ticket.Private(), NoRelay: true})
	return host, c, err
}

// WithLocalAddrs adds to each tracker an address on this machine. The operator needs that to reach a tracker on the
// same machine if the router has no hairpin NAT.
func WithLocalAddrs(trackers []wire.Peer) (local []wire.Peer) {
	for _, t := range trackers {
		t.Addrs = network.WithLocalAddr(t.Addrs, netip.Addr{})
		local = append(local, t)
	}
	return local
}
