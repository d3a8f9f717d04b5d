package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const joinPollInterval = 200 * time.Millisecond

// awaitInvite serves a page that asks for an invite, until the machine has joined a swarm or ctx ends. It leaves the data folder
// unlocked, so that another command can join too. The volunteer's page then gets the same address.
func awaitInvite(ctx context.Context, env *environment) error {
	// joining guards env while a request uses it.
	var joining sync.Mutex
	mux := http.NewServeMux()
	mux.Handle("/", web.Join(func(ctx context.Context, text string) (string, error) {
		joining.Lock()
		defer joining.Unlock()
		defer func() { env.join = "" }()
		if err := takeInvite(ctx, env, text); err != nil {
			return "", err
		}
		if _, _, err := joinSwarm(ctx, env); err != nil {
			return "", err
		}
		invite, err := env.invite()
		return invite.Root.String(), err
	}))
	httpd.MountAPIs(mux, unjoined{})
	monitor.MountUnready(mux, "this machine has not joined a swarm")
	server, err := env.http.listen(volunteerHTTP, mux)
	if err != nil {
		return err
	}
	defer func() {
		server.Close()
		joining.Lock() // That waits for a request which the server has cancelled.
	}()
	joining.Lock()
	err = env.report(started{Role: wire.Chatter.String(), URL: server.URL()}, func(w io.Writer) {
		fmt.Fprintf(w, "This machine has not joined a swarm yet. Open %s and paste an invite or a link there. Ctrl-C stops it.\n", server.URL())
	})
	joining.Unlock()
	hasJoined := func() bool {
		joining.Lock()
		defer joining.Unlock()
		if _, err := env.dir.Invite(""); errors.Is(err, datadir.ErrNotJoined) {
			return false
		}
		_, _, givesWay := volunteer.FindLingering(ctx, env.dir)
		return givesWay || !node.InUse(string(env.dir))
	}
	for err == nil && !hasJoined() && ctx.Err() == nil {
		ctxtime.Sleep(ctx, joinPollInterval)
	}
	return err
}

// unjoined is what the chat APIs have behind them until the machine is in a swarm.
type unjoined struct{}

func (unjoined) List(context.Context) ([]inventory.Model, error) { return nil, datadir.ErrNotJoined }
func (unjoined) Chatter() (api.Chatter, error)                   { return nil, datadir.ErrNotJoined }
func (unjoined) ChatFailed(string, error)                        {}
