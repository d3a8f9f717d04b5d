package synth

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func smallSpec() Spec {
	return Spec{
		Name: "small", Seed: 7, Layers: 4, Experts: 32, TopK: 2, SliceBytes: 900, DenseBytes: 2000,
		Routing: Routing{Reuse: 0.35, Hot: 2, HotShare: 0.8, Zipf: 0.8, Topics: 4},
	}
}

func generate(t *testing.T, spec Spec) *File {
	t.Helper()
	path := filepath.Join(t.TempDir(), "model.gguf")
	if err := Generate(path, spec); err != nil {
		t.Fatal(err)
	}
	f, err := OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

// A spy wraps a File so that it behaves like a node's pager, and records which slices the engine
// asks for.
type spy struct {
	*File
	maxAsk int
	// wait is how long Acquire takes when it is asked for a slice that has not been acquired
	// before.
	wait   time.Duration
	damage func(slice int, data []byte)
	// failAsk is the number of the call of Acquire that fails, counting from one.
	failAsk int

	asks   [][]int
	missed []time.Time
	here   map[int]bool
	held   map[int]int
}

var errNoHolder = errors.New("no reachable holder")

func newSpy(f *File) *spy {
	return &spy{File: f, maxAsk: 100, here: map[int]bool{}, held: map[int]int{}}
}

func (s *spy) MaxAsk() int { return s.maxAsk }

func (s *spy) Ready(ask []int) bool {
	return !slices.ContainsFunc(ask, func(i int) bool { return !s.here[i] })
}

func (s *spy) Acquire(_ context.Context, ask []int) (func(), error) {
	ask = slices.Clone(ask)
	s.asks = append(s.asks, ask)
	if len(s.asks) == s.failAsk || len(ask) > s.maxAsk {
		return nil, errNoHolder
	}
	if !s.Ready(ask) {
		s.missed = append(s.missed, time.Now())
		time.Sleep(s.wait)
	}
	for _, i := range ask {
		s.here[i] = true
		s.held[i]++
	}
	return func() {
		for _, i := range ask {
			s.held[i]--
			if s.held[i] == 0 {
				delete(s.held, i)
			}
		}
	}, nil
}

func (s *spy) Read(ctx context.Context, slice int, buf []byte) ([]byte, error) {
	if s.held[slice] == 0 {
		return nil, errors.New("read a slice without holding it")
	}
	data, err := s.File.Read(ctx, slice, buf)
	if s.damage != nil {
		s.damage(slice, data)
	}
	return data, err
}

func request(prompt string, tokens int) engine.Request {
	return engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: tokens}
}

func chat(t *testing.T, e *Engine, req engine.Request) string {
	t.Helper()
	var reply strings.Builder
	if _, err := e.Chat(t.Context(), req, func(piece engine.Piece) error { reply.WriteString(piece.Content); return nil }); err != nil {
		t.Error(err)
	}
	return reply.String()
}

func discard(engine.Piece) error { return nil }

// TestTheReplyIsTheSameEverywhere compares a reply with a fixed text. That text must never change,
// because replies are compared across machines and versions.
func TestTheReplyIsTheSameEverywhere(t *testing.T) {
	const want = "rapo hetu punolsis fetasa rirle veku"
	f := generate(t, smallSpec())
	shared := New(f, f, Options{})
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			if got := chat(t, shared, request("how do kestrels hover", 6)); got != want {
				t.Errorf("got %q", got)
			}
		})
	}
	wg.Wait()

	cramped := newSpy(f)
	cramped.maxAsk = 1
	if got := chat(t, New(f, cramped, Options{}), request("how do kestrels hover", 6)); got != want {
		t.Errorf("one slice at a time gives %q", got)
	}
}

func TestEverySliceAskedForAffectsTheReply(t *testing.T) {
	f := generate(t, smallSpec())
	req := request("one two three", 2)
	honest := newSpy(f)
	want := chat(t, New(f, honest, Options{}), req)
	if len(honest.here) > f.Len()/3 {
		t.Errorf("five tokens asked for %d of %d slices", len(honest.here), f.Len())
	}
	for victim := range honest.here {
		for _, fromEnd := range []int{1, 20} {
			s := newSpy(f)
			s.damage = func(slice int, data []byte) {
				if slice == victim {
					data[len(data)-fromEnd] ^= 1
				}
			}
			var got string
			_, err := New(f, s, Options{}).Chat(t.Context(), req, func(piece engine.Piece) error { got += piece.Content; return nil })
			if err == nil && got == want {
				t.Errorf("a wrong bit in slice %d went unnoticed", victim)
			}
		}
	}
}

func TestAsksFollowATrace(t *testing.T) {
	f := generate(t, smallSpec())
	s := newSpy(f)
	e := New(f, s, Options{})
	script := Script{Trace: func(token, layer int) []int { return []int{token, 10 + layer} }}
	want := [][]int{{0, 1, 2}}
	for _, pass := range [][]int{{0, 1, 2}, {3}, {4}} {
		for layer := range 4 {
			var ask []int
			for _, expert := range append(pass, 10+layer) {
				slice, _ := f.Expert(layer, expert)
				ask = append(ask, slice)
			}
			want = append(want, ask)
		}
	}
	for range 2 {
		// The second turn must acquire the same slices again, even though the engine has their
		// hashes.
		s.asks = nil
		result, err := e.Play(t.Context(), request("a b c", 2), script, discard)
		if err != nil || result != (engine.Result{PromptTokens: 3, ReplyTokens: 2, Finish: engine.FinishLength}) {
			t.Fatalf("got %+v, %v", result, err)
		}
		if !slices.EqualFunc(s.asks, want, slices.Equal) {
			t.Errorf("asked for %v, want %v", s.asks, want)
		}
	}
}

func TestEarlierTurnsNeedNoNewSlices(t *testing.T) {
	f := generate(t, smallSpec())
	s := newSpy(f)
	req := request("tell me of falcons", 5)
	e := New(f, s, Options{})
	req.Messages = append(req.Messages, engine.Message{Role: "assistant", Content: chat(t, e, req)})
	s.asks = nil
	s.missed = nil
	// Make the chat fail once it has acquired the dense slices and the experts for the prompt's four layers.
	s.failAsk = 1 + 4 + 1
	if _, err := e.Chat(t.Context(), req, discard); !errors.Is(err, errNoHolder) || len(s.missed) > 0 {
		t.Errorf("%d misses, error %v", len(s.missed), err)
	}
}

func TestSettings(t *testing.T) {
	f := generate(t, smallSpec())
	e := New(f, f, Options{})
	greedy := chat(t, e, request("hello", 0))
	words := strings.Fields(greedy)
	if len(words) != naturalTokens {
		t.Fatalf("got %q", greedy)
	}
	req := request("hello", 0)
	req.Stop = []string{words[2] + " " + words[3]}
	if got := chat(t, e, req); got != words[0]+" "+words[1]+" " {
		t.Errorf("stopped with %q", got)
	}
	req.Stop = nil
	req.Sampling.Seed = 1
	seeded := chat(t, e, req)
	req.Sampling.Temperature = engine.Given(1.0)
	if sampled := chat(t, e, req); seeded != greedy || sampled == greedy {
		t.Errorf("a seed alone gives %q, and with a temperature %q", seeded, sampled)
	}
}

func TestAFailedTurnHoldsNothing(t *testing.T) {
	f := generate(t, smallSpec())
	for failAsk := 1; failAsk < 12; failAsk++ {
		s := newSpy(f)
		s.maxAsk = 2
		s.failAsk = failAsk
		if _, err := New(f, s, Options{}).Chat(t.Context(), request("a b", 3), discard); !errors.Is(err, errNoHolder) || len(s.held) > 0 {
			t.Errorf("ask %d: error %v, holding %v", failAsk, err, s.held)
		}
	}
}

func TestWaitingAndComputingAddUp(t *testing.T) {
	f := generate(t, smallSpec())
	synctest.Test(t, func(t *testing.T) {
		const pass, wait = 100 * time.Millisecond, time.Second
		s := newSpy(f)
		s.wait = wait
		// After the prompt, the only expert that must be fetched is for the reply's second token,
		// in layer 3.
		script := Script{Trace: func(token, layer int) []int {
			if token == 2 && layer == 3 {
				return []int{1}
			}
			return []int{0}
		}}
		began := time.Now()
		var emitted []time.Duration
		_, err := New(f, s, Options{TokenTime: pass}).Play(t.Context(), request("hello", 3), script, func(engine.Piece) error {
			emitted = append(emitted, time.Since(began))
			return nil
		})
		if want := []time.Duration{5*wait + 2*pass, 6*wait + 3*pass, 6*wait + 4*pass}; err != nil || !slices.Equal(emitted, want) {
			t.Errorf("emitted at %v, want %v; error %v", emitted, want, err)
		}
		want := 5*wait + 2*pass + pass*3/4
		if got := s.missed[5].Sub(began); got != want {
			t.Errorf("the last miss was asked for at %v, want %v", got, want)
		}
	})
}

// A slowReader wraps a File so that each read takes some time, and counts the reads of each slice.
type slowReader struct {
	*File
	wait  time.Duration
	reads map[int]int
}

func (r *slowReader) Read(ctx context.Context, slice int, buf []byte) ([]byte, error) {
	r.reads[slice]++
	time.Sleep(r.wait)
	return r.File.Read(ctx, slice, buf)
}

func TestEachTurnReadsItsSlicesOnceAndALaterOneBesideItsComputing(t *testing.T) {
	f := generate(t, smallSpec())
	synctest.Test(t, func(t *testing.T) {
		const pass, dense, layers = 400 * time.Millisecond, 3, 4
		r := &slowReader{File: f}
		e := New(f, r, Options{TokenTime: pass})
		script := Script{Trace: func(int, int) []int { return []int{0} }}
		for _, c := range []struct{ wait, stall time.Duration }{
			{time.Millisecond, (dense + layers) * time.Millisecond},
			// In a later turn, only the reads before the first layer delay the reply. The others
			// overlap with computing.
			{time.Millisecond, (dense + 1) * time.Millisecond},
			{time.Second, (dense+layers)*time.Second - pass*(layers-1)/layers},
		} {
			r.wait = c.wait
			r.reads = map[int]int{}
			began := time.Now()
			_, err := e.Play(t.Context(), request("hello", 3), script, discard)
			if stall := time.Since(began) - 4*pass; err != nil || stall != c.stall {
				t.Errorf("reads of %v cost %v, want %v; error %v", c.wait, stall, c.stall, err)
			}
			if counts := slices.Collect(maps.Values(r.reads)); len(counts) != dense+layers || slices.Max(counts) != 1 {
				t.Errorf("reads by slice: %v", r.reads)
			}
		}
	})
}

func TestNoSettingOfTheSamplerIsIgnored(t *testing.T) {
	f := generate(t, smallSpec())
	reply := func(s engine.Sampling) (text string, err error) {
		req := engine.Request{Prompt: "hello", Sampling: s, MaxTokens: 5}
		_, err = New(f, f, Options{}).Chat(t.Context(), req, func(p engine.Piece) error { text += p.Content; return nil })
		return text, err
	}
	for field, s := range map[string]engine.Sampling{
		"logit_bias":        {LogitBias: map[int]float64{1: -100}},
		"repeat_penalty":    {RepeatPenalty: engine.Given(1.1)},
		"presence_penalty":  {PresencePenalty: engine.Given(0.5)},
		"frequency_penalty": {FrequencyPenalty: engine.Given(-0.5)},
	} {
		_, err := reply(s)
		if _, refused := errors.AsType[*engine.RequestError](err); !refused || !strings.Contains(err.Error(), field) {
			t.Errorf("%s gave %v", field, err)
		}
	}
	greedy, _ := reply(engine.Sampling{})
	warm := engine.Given(1.0)
	for _, s := range []engine.Sampling{
		{RepeatPenalty: engine.Given(1.0), PresencePenalty: engine.Given(0.0), LogitBias: map[int]float64{}},
		{RepeatPenalty: engine.Given(1.1), RepeatLastN: engine.Given(0)},
		{Temperature: warm, TopK: engine.Given(1)},
		{Temperature: warm, TopP: engine.Given(0.0)},
		{Temperature: warm, Seed: 7, TopP: engine.Given(1e-6)},
		{Temperature: warm, Seed: 7, TypicalP: engine.Given(1e-6)},
		{Temperature: warm, Seed: 6, TopK: engine.Given(2)},
		{Temperature: engine.Given(1e-45), Seed: 7},
		{Temperature: warm, MinP: engine.Given(1.0)},
	} {
		if got, err := reply(s); got != greedy || err != nil {
			t.Errorf("%+v gave %q and %v, want %q", s, got, err, greedy)
		}
	}
}

func TestAWritersNameReachesTheModel(t *testing.T) {
	f := generate(t, smallSpec())
	reply := func(m engine.Message) (text string) {
		req := engine.Request{Messages: []engine.Message{m}, MaxTokens: 5}
		if _, err := New(f, f, Options{}).Chat(t.Context(), req, func(p engine.Piece) error { text += p.Content; return nil }); err != nil {
			t.Fatal(err)
		}
		return text
	}
	if got, want := reply(engine.Message{Role: "user", Name: "Ann", Content: "Hi"}), reply(engine.Message{Role: "user", Content: "Ann: Hi"}); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
