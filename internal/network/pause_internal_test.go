package network

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATaskOfTheHostEndsForAPause(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	h, err := New(Config{Key: key, Role: wire.Chatter, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	running := make(chan bool, 4)
	h.spawn(func() {
		h.whileUnpaused(func(ctx context.Context) {
			running <- true
			<-ctx.Done()
			running <- false
		})
	})
	for _, want := range []bool{true, false, true} {
		h.SetPaused(!want)
		if got := <-running; got != want {
			t.Fatalf("the task runs: %v, want %v", got, want)
		}
	}
}
