package phases

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// figure is a named number that each chat has.
type figure struct {
	name string
	of   func(Chat) float64
}

// Tables describes the chats in two tables, or in none if there are no chats.
func Tables(chats []Chat) string {
	if len(chats) == 0 {
		return ""
	}
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)

	fmt.Fprintf(w, "%d first chats, in seconds\thalf\t90%%\t99%%\tlast\t\n", len(chats))
	for _, f := range times() {
		sorted := slices.Sorted(slices.Values(values(chats, f)))
		fmt.Fprintf(w, "%s\t", f.name)
		for _, percent := range []int{50, 90, 99, 100} {
			fmt.Fprintf(w, "%.1f\t", sorted[(len(sorted)*percent+99)/100-1])
		}
		fmt.Fprintln(w)
	}

	chats = slices.SortedStableFunc(slices.Values(chats), func(a, b Chat) int { return cmp.Compare(a.excessS(), b.excessS()) })
	at90, at99 := len(chats)*90/100, len(chats)*99/100
	fmt.Fprint(w, "\nmeans, in the order of excess\tfirst 90%\tnext 9%\tlast 1%\t\n")
	for _, f := range slices.Concat(shares(chats), traits()) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t\n", f.name, mean(chats[:at90], f), mean(chats[at90:at99], f), mean(chats[at99:], f))
	}
	w.Flush()
	return b.String()
}

// times lists how long each phase took, and when it ended on the run's clock.
func times() (took []figure) {
	var ended []figure
	for p := range Phases {
		took = append(took,
			figure{p.String() + " took", func(c Chat) float64 { return c.tookS(p) }},
			figure{"at least", func(c Chat) float64 { return c.leastS(p) }})
		ended = append(ended, figure{p.String() + " ended at", func(c Chat) float64 { return c.BeganS + c.EndedS[p] }})
	}
	return slices.Concat(took, []figure{
		{"the whole took", Chat.totalS},
		{"in a perfect swarm", Chat.perfectS},
		{"at least", func(c Chat) float64 { return c.computeS() + c.floorS() }},
		{"excess", Chat.excessS},
		{"in a perfect swarm", func(c Chat) float64 { return c.PerfectStallS - c.floorS() }},
		{"arrived at", func(c Chat) float64 { return c.BeganS }},
	}, ended, []figure{{"in a perfect swarm", func(c Chat) float64 { return c.BeganS + c.perfectS() }}})
}

// shares divides a chat's time, and then its excess both by phase and by cause.
func shares(chats []Chat) []figure {
	figures := []figure{
		{"computing, s", Chat.computeS},
		{"receiving at the full rate, s", Chat.floorS},
		{"excess, s", Chat.excessS},
		{"in a perfect swarm", func(c Chat) float64 { return c.PerfectStallS - c.floorS() }},
	}
	for p := range Phases {
		figures = append(figures, figure{"in phase " + p.String(), func(c Chat) float64 { return c.tookS(p) - c.leastS(p) }})
	}
	causes := map[string]float64{}
	for _, c := range chats {
		maps.Copy(causes, c.LostS)
	}
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		figures = append(figures, figure{"for " + cause, func(c Chat) float64 { return c.LostS[cause] }})
	}
	return figures
}

// traits lists what might make a chat slower than others.
func traits() []figure {
	return []figure{
		{"arrived at, s", func(c Chat) float64 { return c.BeganS }},
		{"needed, GB", func(c Chat) float64 { return c.Need.MB(c.Model) / 1000 }},
		{"stops in the reply", func(c Chat) float64 { return float64(len(c.need(Reply))) }},
		{"downlink, Mbit/s", func(c Chat) float64 { return c.Node.Link.DownMbit }},
		{"behind NAT, %", func(c Chat) float64 { return percentIf(c.Node.NAT != scenario.Open) }},
		{"behind symmetric NAT, %", func(c Chat) float64 { return percentIf(c.Node.NAT == scenario.Symmetric) }},
	}
}

func percentIf(so bool) float64 {
	if so {
		return 100
	}
	return 0
}

func values(chats []Chat, f figure) (all []float64) {
	for _, c := range chats {
		all = append(all, f.of(c))
	}
	return all
}

func mean(chats []Chat, f figure) string {
	if len(chats) == 0 {
		return "-"
	}
	sum := 0.0
	for _, c := range chats {
		sum += f.of(c)
	}
	return fmt.Sprintf("%.1f", sum/float64(len(chats)))
}
