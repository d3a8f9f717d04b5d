package volunteer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWaitForChatsThatNeverEndHasALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		endless := func(ctx context.Context) (func(), error) {
			<-ctx.Done()
			return nil, context.Cause(ctx)
		}
		if err := whileHeld(ctx, endless, nil); !errors.Is(err, errStillChatting) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}

func TestChatsGoOnOnlyIfTheRestartFails(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("bad size")} {
		released := false
		hold := func(context.Context) (func(), error) { return func() { released = true }, nil }
		if err := whileHeld(t.Context(), hold, func() error { return outcome }); !errors.Is(err, outcome) || released != (outcome != nil) {
			t.Errorf("after %v, the result is %v, and that chats go on is %v", outcome, err, released)
		}
	}
}
