package trackerclient_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// countedHoldings counts the slices that it is asked about or lists.
type countedHoldings struct {
	store.Reader
	slices int
}

func (c *countedHoldings) List() []manifest.Hash {
	all := c.Reader.List()
	c.slices += len(all)
	return all
}

func (c *countedHoldings) Durable(h manifest.Hash) bool {
	c.slices++
	return c.Reader.Durable(h)
}

func TestAFirstReportOfManyModelsGoesOverEachSliceOnce(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	var ids []manifest.ModelID
	total := 0
	for i := range 4 {
		m := s.Publish(fmt.Sprint("m", i), 3+i)
		ids = append(ids, m.ID())
		total += m.Len()
	}
	s.AwaitRest(s.Trackers[0], 1, len(ids))

	holdings := &countedHoldings{Reader: donor.Store}
	report := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: holdings}).FirstReport(ids, ids)
	held := 0
	for _, news := range report.News {
		held += len(news.Held)
	}
	if held != total || holdings.slices > total {
		t.Errorf("it went over %d slices to report %d of %d", holdings.slices, held, total)
	}
}
