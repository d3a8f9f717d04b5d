package api

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestAPictureWaitsForAnothersDecodingUntilItsClientLeaves(t *testing.T) {
	decoding <- struct{}{}
	defer func() { <-decoding }()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := need(ctx, []engine.Picture{{File: []byte("damaged")}}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it was decoded beside another: %v", err)
	}
}
