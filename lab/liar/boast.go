package liar

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// boaster claims every slice, to trackers and peers, and has none when asked.
type boaster struct {
	models func() []catalog.Model
	// tracked lists the models for which the tracker accepts reports.
	tracked []manifest.ModelID
	claimed []manifest.ModelID
}

func (b *boaster) hear(m wire.Message) (answers []wire.Message) {
	switch m := m.(type) {
	case *wire.State:
		b.tracked = m.Models
	case *wire.Follow:
		return b.claimToPeer(m.Model)
	}
	return refuseAsks(m, false)
}

func (b *boaster) claimToPeer(model manifest.ModelID) []wire.Message {
	if all := b.claim(model); all != nil {
		return []wire.Message{&wire.Have{Model: model, Whole: all}}
	}
	return nil
}

func (b *boaster) say(m wire.Message) wire.Message {
	report, ok := m.(*wire.Report)
	if !ok {
		return withhold(m, false)
	}
	for i := range report.News {
		report.News[i].Dropped = nil
	}
	for _, model := range b.tracked {
		if all := b.claim(model); all != nil {
			report.News = append(report.News, wire.News{Model: model, Held: all})
		}
	}
	return report
}

// claim returns all of a model's indexes, once for each connection.
func (b *boaster) claim(model manifest.ModelID) (all []uint32) {
	if slices.Contains(b.claimed, model) {
		return nil
	}
	for _, m := range b.models() {
		if m.ID() == model {
			b.claimed = append(b.claimed, model)
			for index := range uint32(m.Slices) {
				all = append(all, index)
			}
			break
		}
	}
	return all
}
