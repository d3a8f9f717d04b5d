package chatter

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// Chat computes one reply with the named model, fetching whatever weights it needs, and passes the reply to out.
// A conversation keeps the version of the model that it began with, and resolver.choose picks one for a new conversation.
func (c *Chatter) Chat(ctx context.Context, model string, req engine.Request, out Callbacks) (engine.Result, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	leave, err := c.gate.enter(ctx)
	if err != nil {
		return engine.Result{}, err
	}
	defer leave()
	c.cfg.Store.Imports.Relink()
	chosen, err := c.resolver.choiceFor(ctx, model, req.Messages)
	if err != nil {
		return engine.Result{}, err
	}
	for {
		m := chosen.version
		reply, err := c.compute(ctx, chosen, req, out)
		switch {
		case err == nil:
			return reply.result, c.saveWeights(ctx, m, reply, out)
		case errors.Is(err, errSuperseded):
			if chosen, err = c.resolver.choiceFor(ctx, model, req.Messages); err != nil {
				return engine.Result{}, err
			}
			continue
		case ctx.Err() != nil || !lacksWeights(err):
			return reply.result, err
		case chosen.continued && !c.cfg.Inventory.Listed(m) && !isOutOfReach(err):
			return reply.result, fmt.Errorf("%w; this conversation's version of the model is no longer published, and a conversation cannot change versions, so start a new one", err)
		case chosen.continued || reply.begun:
			return reply.result, err
		}
		// The user has seen nothing of the failed reply yet, so another version of the model may answer instead.
		chosen.tried = append(chosen.tried, m)
		mustSee := req.HasPictures() && m.Traits().Projector != ""
		if mustSee {
			chosen.tried = append(chosen.tried, c.resolver.blindVersions(chosen.model)...)
		}
		other, chooseErr := c.resolver.choose(ctx, chosen.model, chosen.tried...)
		if chooseErr != nil || (mustSee && other.Traits().Projector == "") {
			return reply.result, c.resolver.suggestVersion(m, mustSee, err)
		}
		chosen.version = other
	}
}

// attempt is what came of asking one version of a model for a reply.
type attempt struct {
	message engine.Message
	result  engine.Result
	// begun means that some of the reply has been passed to the caller.
	begun bool
	// used lists the slices that the reply has used, and those of any that were computed beside it.
	used []int
}

// saveWeights waits until a power cut could no longer undo a finished reply. If the disk fails or hangs, the reply stands, with a notice.
func (c *Chatter) saveWeights(ctx context.Context, m *manifest.Manifest, reply attempt, out Callbacks) error {
	why := reply.result.NotKept
	if err := c.cfg.Store.SaveUnlessHung(ctx, m.HashesOf(reply.used)); err != nil {
		if ctx.Err() != nil {
			return err
		}
		why = err.Error()
	}
	if why != "" {
		c.resolver.notify(out, "Some weights that this reply used could not be saved to disk, so it may not work offline. Kestrel goes on trying while it runs. The reason: "+why)
	}
	return nil
}

// compute has the chosen version of a model compute the reply. If it returns errSuperseded, nothing has been passed to out.
func (c *Chatter) compute(ctx context.Context, chosen choice, req engine.Request, out Callbacks) (reply attempt, err error) {
	m := chosen.version
	var begun atomic.Bool
	if req.Patient || ctx.Value(patientKey{}) != nil {
		ctx = persisting(ctx, func() bool { return c.resolver.mayReturn(m) && (begun.Load() || !c.resolver.hasFallback(chosen)) })
	}
	watched, commit, stop := untilSuperseded(ctx, func() bool { return c.resolver.superseded(chosen) })
	defer stop()
	defer func() {
		if errors.Is(context.Cause(watched), errSuperseded) { // An engine need not pass on why its context has ended.
			err = errSuperseded
		}
	}()
	ctx, model, release, err := c.admit(watched, m)
	if err != nil {
		return reply, err
	}
	defer release()
	if req.KeepAlive.Given {
		c.models.setKeepAlive(m, req.KeepAlive.Value)
	}
	defer c.idle.use(m)()
	endTurn := model.pager.Turn()
	defer endTurn()
	model.pager.Prompt(PromptTokens(m, req))
	req.Unsaved = IsGuest(ctx)
	wait := c.disk.newWait(m, req)
	req.OnAcquire = func(slices []int) { wait.Ask(slices, time.Now()) }
	endWait := c.waits.add(wait)
	defer endWait()

	name, _, _ := strings.Cut(chosen.model, "@")
	trail := c.resolver.fingerprints.newTrail(name, inventory.VersionOf(m.Hash()), req.Messages)
	reply.message.Role = "assistant"
	finishSight := c.sightOf(m, model.pager).accompany(ctx, req)
	reply.result, err = model.engine.Chat(ctx, req, func(piece engine.Piece) error {
		model.pager.Token()
		if !reply.begun {
			if err := commit(); err != nil {
				return err
			}
			reply.begun = true
			begun.Store(true)
			endWait()
			c.resolver.reportVersion(m, out)
		}
		piece = trail.identify(piece)
		reply.message.Append(piece)
		trail.grow(reply.message.Content)
		return out.Piece(piece)
	})
	if err == nil && !reply.begun {
		err = commit()
	}
	if err == nil || reply.begun {
		trail.end(reply.message, err != nil)
	}
	if err == nil && !reply.begun {
		c.resolver.reportVersion(m, out) // The model's version is normally reported with the first piece, but an empty reply has none.
	}
	if err := finishSight(err == nil); err != nil && ctx.Err() == nil {
		c.resolver.notify(out, "The model's projector could not be saved to disk, so pictures may not work offline. The next one tries again. The reason: "+err.Error())
	}
	reply.used = model.pager.Claimed()
	if err := c.cfg.Metadata.RewriteIfDamaged(m); err != nil {
		c.cfg.Log.Warn("cannot save this model's manifest, so after a restart the model will run only if a tracker answers",
			"model", m.Name(), "error", err)
	}
	return reply, err
}

// admit loads a model, and waits until the disk has room for a turn with it. The caller must use the returned context, and
// call release when it is done.
func (c *Chatter) admit(ctx context.Context, m *manifest.Manifest) (_ context.Context, _ *loadedModel, release func(), _ error) {
	model, releaseModel, err := c.models.acquire(m, c.load)
	if err != nil {
		return nil, nil, nil, err
	}
	var leave func()
	if ctx, err = c.beginUse(ctx, m); err == nil {
		leave, err = model.pager.Admit(ctx)
	}
	if err != nil {
		releaseModel()
		return nil, nil, nil, err
	}
	return ctx, model, func() {
		leave()
		releaseModel()
	}, nil
}

// lacksWeights reports whether a chat failed because a slice could not be fetched. Only then may another version answer.
func lacksWeights(err error) bool { return errors.Is(err, exchange.ErrNoHolder) }

// Pager returns a new pager of the named model, for a caller that runs an engine of its own, as the lab does.
func (c *Chatter) Pager(ctx context.Context, model string) (*pager.Pager, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return nil, err
	}
	c.idle.choose(m)
	return c.newPager(m)
}

func (c *Chatter) newPager(m *manifest.Manifest) (*pager.Pager, error) {
	return pager.New(pager.Config{
		Manifest: m, Exchange: c.fetcher, Store: c.cfg.Store, Trackers: c.cfg.Trackers, Prefetcher: c.prefetcher, Filler: c.filler,
		LastProgress: c.cfg.Exchange.LastProgress, Room: c.disk.room,
	})
}

// load creates the pager and the engine of a model. It fetches no weights.
func (c *Chatter) load(m *manifest.Manifest) (*loadedModel, error) {
	if err := c.checkRunnable(m); err != nil {
		return nil, err
	}
	p, err := c.newPager(m)
	if err != nil {
		return nil, err
	}
	c.deleteUnwantedContexts()
	switch m.Engine() {
	case manifest.EngineSynth:
		return &loadedModel{pager: p, engine: synth.New(m, p, synth.Options{TokenTime: c.cfg.TokenTime})}, nil
	case manifest.EngineLlama:
		return &loadedModel{pager: p, engine: c.newLlama(m, p)}, nil
	default:
		return nil, fmt.Errorf("model %s needs the %s engine, which this version of kestrel lacks; install a newer kestrel", m.Name(), m.Engine())
	}
}
