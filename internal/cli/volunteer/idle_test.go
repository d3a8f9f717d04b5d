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
		if err := awaitIdle(ctx, func() bool { return false }); !errors.Is(err, errStillChatting) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}
