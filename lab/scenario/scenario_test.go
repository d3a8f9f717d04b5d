package scenario

import (
	"compress/gzip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const sound = `
name: example
seed: 1
scale: 1000
limit_s: 100
models:
  - {name: big, slice_mb: 20, published: 5, layers: 2, experts: 4, top_k: 1, routing: {hot: 1, topics: 2}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - name: crowd
    role: chatter
    count: 3
    disk_gb: [5, 50]
    links: [{down: 200, up: 20, delay_ms: 15}]
    nat: {cone: 0.3, symmetric: 0.1}
    arrive: {from_s: 5, over_s: 60, shape: even}
    chat: {model: big, turns: 2, prompt_tokens: [20, 200], reply_tokens: 7, think_s: 0}
events:
  - {at_s: 20, do: kill, who: crowd, share: 0.2}
`

func TestStandardScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range paths {
		// Recorded traces are not in the repository.
		if _, err := Load(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			t.Error(err)
		}
	}
}

func TestLossAndBuffers(t *testing.T) {
	for keys, want := range map[string]struct{ real, sound bool }{
		"":                    {false, true},
		", loss_percent: 0":   {true, true},
		", buffer_ms: 250":    {true, true},
		", loss_percent: 101": {},
		", buffer_ms: -1":     {},
	} {
		s, err := Parse([]byte(strings.Replace(sound, "delay_ms: 15", "delay_ms: 15"+keys, 1)), "")
		if (err == nil) != want.sound || err == nil && s.NeedsRealLinks() != want.real {
			t.Errorf("a link with %q: error %v, want %+v", keys, err, want)
		}
	}
}

func TestValues(t *testing.T) {
	s, err := Parse([]byte(sound), "")
	if err != nil {
		t.Fatal(err)
	}
	crowd := s.Group("crowd")
	if got := crowd.Chat.ReplyTokens.At(0.9); got != 7 {
		t.Errorf("a plain number drew %v", got)
	}
	if got := crowd.DiskGB.At(0.5); got < 15.8 || got > 15.82 {
		t.Errorf("the median of [5, 50] is %v, not their geometric mean", got)
	}
	if got := s.Model("big").Published; got != (Published{Timed: true, AtS: 5}) {
		t.Errorf("published = %+v", got)
	}
}

func TestReduceSparesSeedsAndTrackers(t *testing.T) {
	s, _ := Parse([]byte(sound), "")
	if err := s.Reduce(0.3); err != nil || s.Name != "example at 0.3" || s.Group("seed").Count != 1 || s.Group("crowd").Count != 1 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestReduceScalesVictimsAndKeepsOne(t *testing.T) {
	const more = `  - {at_s: 30, do: kill, who: crowd, count: 3}
  - {at_s: 30, do: kill, who: trackers, count: 3}
`
	for fraction, want := range map[float64]int{1: 3, 0.7: 2, 0.1: 1} {
		s, _ := Parse([]byte(sound+more), "")
		if err := s.Reduce(fraction); err != nil {
			t.Fatal(err)
		}
		if s.Group("crowd").Count != want || *s.Events[1].Count != want || *s.Events[2].Count != 3 {
			t.Errorf("at %v: %d chatters, of which %d die, and %d trackers", fraction, s.Group("crowd").Count, *s.Events[1].Count, *s.Events[2].Count)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, tc := range []struct{ old, new, want string }{
		{"seed: 1", "sede: 1", "sede"},
		{"cone: 0.3", "full: 0.3", "full"},
		{"shape: even", "shape: even, rate: 2", "rate"},
		{"shape: even", "shape: late", "shape must be"},
		{"cone: 0.3", "cone: 0.95", "shares of nat"},
		{"[5, 50]", "[0, 50]", "0 < a <= b"},
		{"[5, 50]", "[5, 6, 7]", "0 < a <= b"},
		{"limit_s: 100", "limit_s: .nan", "limit_s"},
		{"published: 5", "published: soon", "published is"},
		{"published: 5", "published: 6", "before their model is published"},
		{"model: big", "model: huge", `no model "huge"`},
		{"top_k: 1", "top_k: 5", "top_k"},
		{"name: trackers", "name: seed", "a name of its own"},
		{"role: tracker", "role: donor", "it needs a tracker"},
		{"share: 0.2", "share: 0.2, count: 1", "not both"},
		{"do: kill, who: crowd", "do: wipe, who: seed", "a seed cannot be wiped"},
		{"do: kill", "do: slow", "factor"},
	} {
		_, err := Parse([]byte(strings.Replace(sound, tc.old, tc.new, 1)), "")
		if err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("with %q: got %v, want a complaint about %q", tc.new, err, tc.want)
		}
	}
}

func TestTraces(t *testing.T) {
	const shape = `{"layers": 2, "experts": 4, "top_k": 1}`
	dir := t.TempDir()
	for name, lines := range map[string]string{
		"a":     shape + `{"seq": 0, "route": [[0], [1]]} {"seq": 1, "route": [[2], [3]]} {"seq": 0, "route": [[1], [1]]}`,
		"b":     shape + `{"seq": 0, "route": [[3], [3]]}`,
		"other": `{"layers": 1, "experts": 4, "top_k": 1} {"seq": 0, "route": [[3]]}`,
		"wild":  shape + `{"seq": 0, "route": [[3], [4]]}`,
	} {
		file, _ := os.Create(filepath.Join(dir, name))
		w := gzip.NewWriter(file)
		w.Write([]byte(lines))
		w.Close()
		file.Close()
	}
	parse := func(traces string) (*Scenario, error) {
		const law = "layers: 2, experts: 4, top_k: 1, routing: {hot: 1, topics: 2}"
		return Parse([]byte(strings.Replace(sound, law, "routing: {traces: "+traces+"}", 1)), dir)
	}

	s, err := parse("[a, b]")
	if err != nil {
		t.Fatal(err)
	}
	want := []Conversation{{{{0}, {1}}, {{1}, {1}}}, {{{2}, {3}}}, {{{3}, {3}}}}
	if m := s.Models[0]; m.Layers != 2 || m.Experts != 4 || !reflect.DeepEqual(m.Routing.Conversations, want) {
		t.Errorf("got %+v", m)
	}
	for _, traces := range []string{"[a, other]", "[wild]", "[absent]"} {
		if _, err := parse(traces); err == nil {
			t.Errorf("%s was accepted", traces)
		}
	}
}
