package trackerclient_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

func TestAnUnknownModelsErrorNamesThoseThatDifferOnlyInTagOrCase(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := chatter(t, s, s.Publish("m:Q8_0", 5))
	var asking sync.WaitGroup
	for name, isNear := range map[string]bool{"m": true, "M:q8_0": true, "m:latest": true, "mm": false} {
		asking.Go(func() {
			_, err := n.TrackerClient.Model(t.Context(), name)
			if !errors.Is(err, trackerclient.ErrUnknownModel) || strings.Contains(err.Error(), "m:Q8_0") != isNear {
				t.Errorf("%s gives %v", name, err)
			}
		})
	}
	asking.Wait()
}
