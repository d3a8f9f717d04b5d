package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A submitter does what publish, release and withdraw do in the folder of a member whom the operator lets publish.
type submitter struct {
	env    *environment
	invite catalog.Invite
	swarm  catalog.Catalog
}

// newSubmitter asks the trackers what this machine's invite may publish.
func newSubmitter(ctx context.Context, env *environment) (*submitter, error) {
	invite, err := env.dir.MemberInvite(env.join)
	if err != nil {
		_, err = env.dir.OpenOperator()
		return nil, err
	}
	if err := env.checkOnline(); err != nil {
		return nil, err
	}
	s := &submitter{env: env, invite: env.dir.WithKnownTrackers(invite)}
	heard, err := s.askTrackers(ctx)
	switch {
	case err != nil:
		return nil, err
	case heard.Denial != nil && s.swarm.Version == 0:
		return nil, heard.Denial
	case s.swarm.Version == 0:
		return nil, errors.New("no tracker answers, and only the operator's machine can sign a change; try again later")
	case s.swarm.Publishers[invite.Ticket.Key()] == "":
		return nil, fmt.Errorf("%w in this folder, and its invite may not publish; start a swarm with `kestrel init`, or ask the operator for an invite from `kestrel invite NAME --publishes MODEL`", publish.ErrNoSwarm)
	}
	return s, nil
}

// askTrackers brings s.swarm up to date.
func (s *submitter) askTrackers(ctx context.Context) (node.Heard, error) {
	heard, err := node.AskCatalogsUntil(ctx, s.invite, catalog.NewSigner(), func(h node.Heard) bool { return len(h.Newest) > 0 })
	for _, envelope := range heard.Envelopes {
		if c, err := catalog.Verify(envelope, s.invite.Root); err == nil && c.Version > s.swarm.Version {
			s.swarm = c
		}
	}
	return heard, err
}

// submit has a change signed, and waits until a tracker has it.
func (s *submitter) submit(ctx context.Context, submission publish.Submission) error {
	version, err := hosting.Submit(ctx, s.invite, hosting.SignersFirst(s.swarm), submission)
	ctx, cancel := context.WithTimeoutCause(ctx, time.Minute, errors.New("the change is signed, but no tracker has heard of it yet; run the command again later"))
	defer cancel()
	// While a replacement waits, trackers get an earlier version than the folder's, which has the change all the same.
	hasEffect := func() bool {
		id := submission.Entry.ID()
		return (submission.Action == publish.Stage && s.swarm.IsStaged(id)) || (submission.Action == publish.Release && s.swarm.IsReleased(id))
	}
	for err == nil && s.swarm.Version < version && !hasEffect() {
		if !ctxtime.Sleep(ctx, time.Second/2) {
			return context.Cause(ctx)
		}
		_, err = s.askTrackers(ctx)
	}
	return err
}

// publish stages a model, and releases it once this machine's donor serves it.
func (s *submitter) publish(ctx context.Context, p *publisher, path string) error {
	switch {
	case httprange.IsRemote(path):
		return errors.New("only the operator can publish from a web address; download the model, and publish its file")
	case s.env.node.engine.projector != "":
		return errors.New("only the operator can publish a model with a projector")
	case !node.InUse(s.env.dir.Node(wire.Donor)):
		return errors.New("your machine is the first source of what you publish, so start `kestrel donate` here first")
	case node.MayBePrivate(s.env.dir.Node(wire.Chatter)):
		return errors.New("this data folder has had a private chat, so it uploads nothing that it imports; publish from another one")
	case p.name != "" && !s.swarm.MayPublish(s.invite.Ticket.Key(), p.name):
		return fmt.Errorf("this invite may not publish %q; the operator has allowed it %q", p.name, s.swarm.Publishers[s.invite.Ticket.Key()])
	}
	staging, err := s.prepare(ctx, p, path)
	if err != nil {
		return err
	}
	m := staging.Entry
	if _, err := s.askTrackers(ctx); err != nil { // Hashing may have taken an hour.
		return err
	}
	wasReleased := s.swarm.IsReleased(m.ID())
	switch staged, isStaged := s.swarm.StagedNamed(m.Name); {
	case wasReleased && p.staged:
		return fmt.Errorf("this version of %s cannot be staged, because it has been released already", m.Name)
	case isStaged && staged.Manifest != m.Manifest && !wasReleased && !p.staged:
		return fmt.Errorf("a publisher's version is staged on its way out, and that would cancel %s@%.12s, which is staged now; "+
			"first run `kestrel release %[1]s`, or `kestrel withdraw --staged %[1]s`", m.Name, staged.Manifest)
	}
	if err := s.submit(ctx, staging); err != nil {
		return err
	}
	err = withChatter(ctx, s.env, func(c control.Chatter) error {
		defer progress.NewLine(s.env.stderr).Work(ctx, "importing", c.Progress)()
		_, err := c.Import(ctx, fmt.Sprintf("%s@%.12s", m.Name, m.Manifest), path)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s is staged, but this machine cannot serve it yet; run the command again: %w", m.Name, err)
	}
	done := "Staged"
	if !p.staged {
		done = "Published"
		if err := s.release(ctx, m); err != nil {
			return err
		}
	}
	return s.env.report(m, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s: %s in %d slices. Leave the file in place, and `kestrel donate` running, until `kestrel status` shows enough copies.\n",
			done, m.Name, units.Bytes(m.Bytes), m.Slices)
	})
}

// release has a staged version released, once a tracker knows a source for every slice of it.
func (s *submitter) release(ctx context.Context, m catalog.Model) error {
	const patience = 90 * time.Second // A donor that has just started holds its imports back for up to a minute.
	noSource := fmt.Errorf("%s@%.12s stays staged, because no tracker sees a source for all of it. Check that `kestrel donate` is running here, and is admitted to the swarm", m.Name, m.Manifest)
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for pause := 50 * time.Millisecond; !s.swarm.IsReleased(m.ID()); pause = min(2*pause, 2*time.Second) {
		if status, err := node.Status(waiting, s.invite, catalog.NewSigner()); err == nil && hasSources(stagedStatuses(status, m)[0]) {
			break
		}
		if !ctxtime.Sleep(waiting, pause) {
			return cmp.Or(ctx.Err(), noSource)
		}
	}
	return s.submit(ctx, publish.Submission{Action: publish.Release, Entry: m})
}

func hasSources(m wire.StagedStatus) bool {
	return len(m.ByCause) <= int(wire.CauseNoSource) || m.ByCause[wire.CauseNoSource] == 0
}

// prepare checks, hashes and profiles a model as the operator would, in a swarm that is made for that and deleted again.
func (s *submitter) prepare(ctx context.Context, p *publisher, path string) (staging publish.Submission, _ error) {
	dir, err := os.MkdirTemp("", "kestrel-publish-")
	if err != nil {
		return staging, err
	}
	defer os.RemoveAll(dir)
	folder, err := publish.Init(dir, nil, nil)
	if err != nil {
		return staging, err
	}
	if _, err := p.publish(ctx, folder, path); err != nil {
		return staging, err
	}
	made, err := folder.Snapshot()
	if err != nil {
		return staging, err
	}
	source := made.Sources[0]
	return publish.Submission{Action: publish.Stage, Entry: made.Catalog.All()[0], Manifest: source.Manifest.Raw(), Profile: source.Profile}, nil
}

// submitChange has the operator's machine release, withdraw or unstage a model, and returns the version that was staged.
func submitChange(ctx context.Context, env *environment, action publish.Action, name string) (catalog.Model, error) {
	s, err := newSubmitter(ctx, env)
	if err != nil {
		return catalog.Model{}, err
	}
	m, staged := s.swarm.StagedNamed(name)
	if !staged && action == publish.Release {
		return m, fmt.Errorf("no model named %q is staged; stage one with `kestrel publish FILE --staged`", name)
	}
	if action == publish.Release {
		return m, s.release(ctx, m)
	}
	m.Name = name
	return m, s.submit(ctx, publish.Submission{Action: action, Entry: m})
}
