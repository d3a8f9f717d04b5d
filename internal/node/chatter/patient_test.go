package chatter_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
)

func TestOnlyAPatientChatOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{Patience: 2 * time.Second})
	s.Await("the manifest", func() bool {
		_, err := u.Show(t.Context(), u.model)
		return err == nil
	})
	s.Seed.SetPaused("an outage")

	done := make(chan error, 2)
	chat := func(ctx context.Context, patient bool) {
		req := engine.Request{Messages: talk("hello"), MaxTokens: 4, Patient: patient}
		_, err := u.Chat(ctx, u.model, req, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }})
		done <- err
	}
	go chat(t.Context(), true)
	go chat(chatter.AsPatient(t.Context()), false)
	for range 2 {
		if err := u.chat(u.model, "hello"); !errors.Is(err, exchange.ErrNoHolder) {
			t.Fatalf("an ordinary chat gave %v", err)
		}
	}
	s.Seed.SetPaused("")
	if err := errors.Join(<-done, <-done); err != nil {
		t.Error(err)
	}
}
