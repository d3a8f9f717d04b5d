package fluid

import (
	"flag"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/report"
)

var scenarioPath = flag.String("scenario", "../../scenarios/walled-in.yaml", "the `file` for BenchmarkFloors")

// BenchmarkFloors draws a scenario with the seeds 1 to N, and reports the median
// over them of its median floor: of all turns, of first turns and of later ones.
func BenchmarkFloors(b *testing.B) {
	medians := map[string][]report.Seconds{}
	for seed := int64(1); b.Loop(); seed++ {
		p, needs := play(b, *scenarioPath, seed)
		floors := map[string][]report.Seconds{}
		for _, n := range p.Nodes {
			for turn, need := range needs[n.ID] {
				floorS := report.Seconds(need.FloorS(p.Scenario.Model(n.Chat.Model), n.Link))
				class := "later"
				if turn == 0 {
					class = "first"
				}
				floors[class] = append(floors[class], floorS)
				floors["all"] = append(floors["all"], floorS)
			}
		}
		for class, sample := range floors {
			medians[class] = append(medians[class], report.SpreadOf(sample).P50)
		}
	}
	for class, sample := range medians {
		b.ReportMetric(float64(report.SpreadOf(sample).P50), "s-"+class)
	}
}
