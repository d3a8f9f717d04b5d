//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// defaultRepeatLastN is how many recent tokens the repetition penalties apply to by default.
// llama.cpp's server uses the same number.
const defaultRepeatLastN = 64

// maxInfillTokens is how many of the likeliest tokens the sampler for code chooses from.
const maxInfillTokens = 1000

// negligibleOdds are so low, beside those of the likeliest token, that no draw could fall on a token that has them.
const negligibleOdds = 1e-30

var (
	errDeadEnd      = errors.New("no token of this model can continue the reply as the schema demands")
	errAllForbidden = errors.New("no token can continue the reply, because logit_bias and the model's file forbid them all")
)

// A sampler chooses the tokens of one reply, with llama.cpp's own samplers in their usual order.
type sampler struct {
	lib *library
	// chain is the sequence of samplers that picks a token.
	chain samplerHandle
	// grammar restricts the choice, and is nil if the reply has no grammar.
	grammar    *constraint
	candidates []candidate
	// choosing counts the calls of next that nextAside has begun and that have not returned.
	choosing sync.WaitGroup
}

func (m *model) newSampler(s engine.Sampling, grammar string, prompt []token) (*sampler, error) {
	s = s.Rounded()
	// A request for a temperature of 0 asks for the likeliest tokens, so it gets no penalty but its own.
	if s.Recommended && s.Temperature != engine.Given(0.0) {
		s = withDefaults(s, m.recommended).Rounded()
	}
	if err := s.Check(); err != nil {
		return nil, err
	}
	var biases []logitBias
	for _, t := range slices.Sorted(maps.Keys(s.LogitBias)) {
		if t < 0 || t >= m.words.size {
			return nil, engine.Refuse("logit_bias names token %d, but the model has only %d", t, m.words.size)
		}
		biases = append(biases, logitBias{token: token(t), bias: float32(s.LogitBias[t])})
	}
	for _, t := range m.words.forbidden() {
		biases = append(biases, logitBias{token: t, bias: float32(math.Inf(-1))})
	}
	made := &sampler{lib: m.library, candidates: make([]candidate, m.words.size)}
	if grammar != "" {
		made.grammar = &constraint{lib: m.library, handle: m.newGrammar(m.words.handle, grammar, "root"), text: grammar, shownAs: m.disguises(), fragments: m.fragments()}
		if made.grammar.handle == 0 {
			return nil, engine.Refuse("the request's JSON schema cannot be used: %v", m.failure("compile the grammar that was made from the schema"))
		}
	}

	lastN := min(s.RepeatLastN.Or(defaultRepeatLastN), m.contextTokens)
	if lastN < 0 {
		lastN = m.contextTokens
	}
	steps := []samplerHandle{
		m.newLogitBias(int32(m.words.size), int32(len(biases)), biases),
		m.newPenalties(int32(m.words.size), int32(lastN),
			float32(s.RepeatPenalty.Or(1)), float32(s.FrequencyPenalty.Value), float32(s.PresencePenalty.Value)),
	}
	if s.Temperature.Value == 0 && !s.Infill {
		steps = append(steps, m.newGreedy())
	} else {
		steps = append(steps, m.newTopK(int32(min(s.TopK.Value, m.words.size))))
		if typical := cmp.Or(s.TypicalP.Value, 1); typical < 1 {
			// llama.cpp takes the logarithm of each token's probability, so none may be 0.
			steps = append(steps, m.newMinP(negligibleOdds, 1), m.newTypical(float32(typical), 1))
		}
		steps = append(steps, m.newTopP(float32(s.TopP.Or(1)), 1), m.newMinP(float32(s.MinP.Value), 1))
		if s.Infill {
			// This sampler compares every two tokens that it is given, which takes minutes for a whole vocabulary.
			steps = append(steps, m.newTopK(maxInfillTokens), m.newInfill(m.words.handle))
		}
		steps = append(steps,
			m.newTemperature(float32(s.Temperature.Value)),
			// Avoid the largest 32-bit seed, which llama.cpp takes as a request for a random one.
			m.newDraw(uint32(uint64(s.Seed)%math.MaxUint32)))
	}
	made.chain = m.newChain(true)
	for _, step := range steps {
		m.addToChain(made.chain, step)
	}
	for _, t := range prompt[max(len(prompt)-lastN, 0):] {
		if !t.isTile() {
			m.accept(made.chain, t)
		}
	}
	return made, nil
}

// nextAside is like next, but lets other chats go on if a grammar makes the choice slow. llama.cpp follows every reading of the
// reply so far, and an ambiguous schema can have very many.
func (s *sampler) nextAside(p *parent, logits []float32) (token, error) {
	if s.grammar == nil {
		return s.next(logits)
	}
	// The logits lie in the context, which may be gone before an abandoned choice ends.
	logits = slices.Clone(logits)
	s.choosing.Add(1)
	choice, err := aside(p, bounds{time: schemaTime, grammar: s.grammar.text}, func(func() error) (token, error) {
		defer s.choosing.Done()
		return s.next(logits)
	})
	return choice, blameSchema(err)
}

func (s *sampler) next(logits []float32) (token, error) {
	if !areNumbers(logits) {
		return 0, ipc.ErrNotNumbers
	}
	// First choose a token without the grammar, and check only that choice. Checking every token is slow, and the
	// model's first choice nearly always fits.
	choice := s.choose(logits, nil)
	if choice == noToken {
		return 0, errAllForbidden
	}
	if s.grammar != nil {
		if !s.grammar.allows(choice) {
			choice = s.choose(logits, s.grammar)
		}
		if !s.grammar.allows(choice) {
			return 0, errDeadEnd
		}
		s.grammar.accept(choice)
	}
	s.lib.accept(s.chain, choice)
	return choice, nil
}

// areNumbers reports whether logits show no sign of an overflow. Every comparison with NaN is false, so llama.cpp's samplers
// would end on the first or the last token. A multiplication by a quantised matrix takes NaN for 0, and then all are equal.
func areNumbers(logits []float32) (differ bool) {
	for _, logit := range logits {
		if math.IsNaN(float64(logit)) || logit > math.MaxFloat32 {
			return false
		}
		differ = differ || logit != logits[0]
	}
	return differ
}

// choose picks one of the tokens that a grammar allows, or any if that is nil. It returns noToken if all are ruled out.
func (s *sampler) choose(logits []float32, grammar *constraint) token {
	for t, logit := range logits {
		s.candidates[t] = candidate{token: token(t), logit: logit}
	}
	if grammar != nil {
		grammar.restrict(s.candidates)
	}
	list := &candidateList{first: &s.candidates[0], count: uint64(len(logits))}
	s.lib.apply(s.chain, list)
	if chosen := s.candidates[list.selected]; chosen.logit >= -math.MaxFloat32 {
		return chosen.token
	}
	return noToken
}

// clone returns a sampler that will draw the same random numbers. It leaves out any grammar, which is slow to copy.
func (s *sampler) clone() *sampler {
	return &sampler{lib: s.lib, chain: s.lib.cloneSampler(s.chain), candidates: s.candidates}
}

// free releases the sampler in the background, once any choice that was abandoned has ended.
func (s *sampler) free() {
	go func() {
		s.choosing.Wait()
		s.lib.freeSampler(s.chain)
		if s.grammar != nil {
			s.lib.freeSampler(s.grammar.handle)
		}
	}()
}

// samplingIn returns the sampling settings that a model's metadata recommends, or none if they are
// invalid.
func samplingIn(metadata gguf.Metadata) (s engine.Sampling) {
	const prefix = "general.sampling."
	s.Temperature.Value, s.Temperature.Given = metadata.Float(prefix + "temp")
	s.TopP.Value, s.TopP.Given = metadata.Float(prefix + "top_p")
	s.MinP.Value, s.MinP.Given = metadata.Float(prefix + "min_p")
	s.RepeatPenalty.Value, s.RepeatPenalty.Given = metadata.Float(prefix + "penalty_repeat")
	if k, ok := metadata.Int(prefix + "top_k"); ok {
		// Some models' metadata gives -1 to mean no limit, which Kestrel writes as 0.
		s.TopK = engine.Given(int(max(k, 0)))
	}
	if n, ok := metadata.Int(prefix + "penalty_last_n"); ok {
		s.RepeatLastN = engine.Given(int(n))
	}
	if s.Check() != nil {
		return engine.Sampling{}
	}
	return s
}

// withDefaults returns s with the publisher's recommended value for each setting that s does not
// give.
func withDefaults(s, defaults engine.Sampling) engine.Sampling {
	s.Temperature = cmp.Or(s.Temperature, defaults.Temperature)
	s.TopK = cmp.Or(s.TopK, defaults.TopK)
	s.TopP = cmp.Or(s.TopP, defaults.TopP)
	s.MinP = cmp.Or(s.MinP, defaults.MinP)
	s.RepeatLastN = cmp.Or(s.RepeatLastN, defaults.RepeatLastN)
	s.RepeatPenalty = cmp.Or(s.RepeatPenalty, defaults.RepeatPenalty)
	return s
}
