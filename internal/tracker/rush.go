package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// rushPeriod is how often volunteers may be told that a rush has moved on.
const rushPeriod = time.Second

// rushes is what volunteers were last told of each rushed model.
type rushes map[manifest.ModelID]toldRush

type toldRush struct {
	indexes []uint32
	at      time.Time
}

// newsOfRushes returns the rushes that have begun, changed, ended or would
// soon lapse.
func (t *Tracker) newsOfRushes(now time.Time) (news []wire.Rush) {
	for _, m := range t.index.Models() {
		id := m.Layout.ID()
		told := t.rushes[id]
		if now.Sub(told.at) < rushPeriod {
			continue
		}
		indexes := t.index.Rush(id, now)
		if !slices.Equal(indexes, told.indexes) || (len(indexes) > 0 && now.Sub(told.at) > wire.RushLife/3) {
			t.rushes[id] = toldRush{indexes, now}
			news = append(news, wire.Rush{Model: id, Indexes: indexes})
		}
	}
	return news
}
