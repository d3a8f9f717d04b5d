//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// maxReplyTime cuts off a reply of a server that is thrashing.
const maxReplyTime = 8 * time.Second

// varied returns a request whose reply is drawn from all the printable characters, one token each. A random model's greedy
// reply soon uses only a few experts.
func varied(seed uint64, tokens int) request {
	const firstByteToken = 3
	req := request{Messages: []message{{"user", "Why?"}}, MaxTokens: tokens, Seed: seed, Temperature: 5, LogitBias: make(map[int]float64)}
	for c := '!'; c <= '~'; c++ {
		req.LogitBias[firstByteToken+int(c)] = 100
	}
	return req
}

func letters(random *rand.Rand, n int) string {
	text := make([]rune, n)
	for i := range text {
		text[i] = '?' + random.Int32N('z'-'?')
	}
	return string(text)
}

// reply times a reply from its first token to its last, after a shorter one that fills the memory.
func reply(ctx context.Context, s *server) (line string, _ error) {
	for n, tokens := range []int{s.tokens / 3, s.tokens} {
		var first, last time.Time
		var readAtFirst, readAtLast float64
		limited, cutOff := context.WithCancel(ctx)
		r, err := s.chat(limited, varied(2*s.seed+uint64(n), tokens), func() {
			last = time.Now()
			readAtLast = s.readBytes()
			if first.IsZero() {
				first = last
				readAtFirst = readAtLast
			}
			if last.Sub(first) > maxReplyTime*time.Duration(tokens)/time.Duration(s.tokens) {
				cutOff()
			}
		})
		wasCutOff := limited.Err() != nil && ctx.Err() == nil
		cutOff()
		if err != nil && !wasCutOff {
			return "", err
		}
		gaps := float64(len(r.text) - 1)
		line = fmt.Sprintf("%.1f tokens/s, %.0f MB each", gaps/last.Sub(first).Seconds(), (readAtLast-readAtFirst)/gaps/1e6)
		if n > 0 {
			s.note("a reply beyond the RAM, tokens/s", gaps/last.Sub(first).Seconds())
		}
		if !wasCutOff {
			line += fmt.Sprintf(", reply %04x", crc32.ChecksumIEEE([]byte(r.text))>>16)
		}
	}
	return line, s.checkReply(ctx)
}

// checkReply returns an error unless a kestrel gives the reply of `kestrel run --file`.
func (s *server) checkReply(ctx context.Context) error {
	if s.isStock {
		return nil
	}
	want, err := os.ReadFile(filepath.Join(s.dir, referenceFile))
	if err != nil {
		return err
	}
	got, err := s.chat(ctx, request{Messages: []message{{"user", question}}, MaxTokens: referenceTokens}, func() {})
	if err == nil && got.text != string(want) {
		return fmt.Errorf("the reply is %q, but the whole file gives %q", got.text, want)
	}
	return err
}

func history(ctx context.Context, s *server) (string, error) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	req := request{MaxTokens: 1}
	for i := range 21 {
		req.Messages = append(req.Messages, message{[]string{"user", "assistant"}[i%2], letters(random, 60+random.IntN(240))})
	}
	began := time.Now()
	before := s.readBytes()
	r, err := s.chat(ctx, req, func() {})
	if err == nil {
		s.note("a history beyond the RAM, s", time.Since(began).Seconds())
	}
	return fmt.Sprintf("a history of %d tokens takes %.1f s, and reads the model %.2f times", r.PromptTokens, time.Since(began).Seconds(), (s.readBytes()-before)/float64(s.modelBytes)), err
}

// wait times five requests for four tokens, one after another, during a long reply.
func wait(ctx context.Context, s *server) (string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	replying := make(chan struct{})
	var long sync.WaitGroup
	defer long.Wait()
	defer cancel(nil)
	long.Go(func() {
		begin := sync.OnceFunc(func() { close(replying) })
		defer begin()
		_, err := s.chat(ctx, varied(s.seed, 4000), begin)
		cancel(errors.Join(errors.New("the long reply ended first"), err))
	})
	<-replying
	var seconds []float64
	for n := range uint64(5) {
		began := time.Now()
		if _, err := s.chat(ctx, varied(s.seed+1+n, 4), func() {}); err != nil {
			return "", err
		}
		seconds = append(seconds, time.Since(began).Seconds())
	}
	return fmt.Sprintf("short requests take %.2f s", seconds), nil
}

func reuse(ctx context.Context, s *server) (string, error) {
	random := rand.New(rand.NewPCG(s.seed, 1))
	system := letters(random, 7000)
	document := letters(random, 3000)
	saved := message{"system", letters(random, 3000)}
	line := "reuses"
	for _, c := range []struct {
		name          string
		first, second []message
		restart       bool
	}{
		{"question", []message{{"user", document + " Who?"}}, []message{{"user", document + " When?"}}, false},
		{"system", []message{{"system", system}, {"user", "one"}}, []message{{"system", system[:6980] + letters(random, 20)}, {"user", "two"}}, false},
		{"restart", []message{saved, {"user", "one"}}, []message{saved, {"user", "two"}}, true},
	} {
		_, err := s.chat(ctx, request{Messages: c.first, MaxTokens: 1}, func() {})
		if err == nil && c.restart {
			err = errors.Join(s.slotAction(ctx, "save"), s.restart(ctx), s.slotAction(ctx, "restore"))
		}
		if err != nil {
			return "", err
		}
		began := time.Now()
		r, err := s.chat(ctx, request{Messages: c.second, MaxTokens: 1}, func() {})
		if err != nil {
			return "", err
		}
		line += fmt.Sprintf(" %d%% (%s, %.1f s)", 100*r.Details.CachedTokens/r.PromptTokens, c.name, time.Since(began).Seconds())
	}
	return line, nil
}

// slotAction has llama-server save or restore its context, which Kestrel does unasked.
func (s *server) slotAction(ctx context.Context, action string) error {
	if !s.isStock {
		return nil
	}
	body, err := s.post(ctx, "/slots/0?action="+action, map[string]string{"filename": "slot"})
	if err != nil {
		return err
	}
	return body.Close()
}

// turns times what a conversation is made of, with the model in RAM and pauses for its user.
func turns(ctx context.Context, s *server) (string, error) {
	const pause = 4 * time.Second
	timed := func(req request) (r result, seconds float64, err error) {
		began := time.Now()
		r, err = s.chat(ctx, req, func() {})
		return r, time.Since(began).Seconds(), err
	}
	var rates, next, short []float64
	var idleCPU float64
	for n := range uint64(4) {
		req := varied(s.seed+n, 256)
		r, seconds, err := timed(req)
		ctxtime.Sleep(ctx, pause)
		req.Messages = append(req.Messages, message{"assistant", r.text}, message{"user", "And?"})
		req.MaxTokens = 1
		_, nextSeconds, nextErr := timed(req)
		ctxtime.Sleep(ctx, pause/2)
		req = varied(s.seed+10+n, 4)
		req.Messages[0].Content = letters(rand.New(rand.NewPCG(s.seed, n)), 4)
		_, shortSeconds, shortErr := timed(req)
		before := s.cpuSeconds()
		ctxtime.Sleep(ctx, pause/2)
		if err := errors.Join(err, nextErr, shortErr); err != nil {
			return "", err
		}
		idleCPU = s.cpuSeconds() - before
		// The first round loads the experts.
		if n > 0 {
			rates = append(rates, 256/seconds)
			next = append(next, nextSeconds)
			short = append(short, shortSeconds)
			s.note("a short request, s", shortSeconds)
			s.note("the next turn, s", nextSeconds)
			s.note("a reply in RAM, tokens/s", 256/seconds)
			s.note("CPU after a short request, s", idleCPU)
		}
	}
	return fmt.Sprintf("replies at %.1f tokens/s; the next turns take %.2f s, and short requests %.2f s, and then %.2f s of CPU", rates, next, short, idleCPU), nil
}

// check measures the processor time that a server takes from the end of a short request until it is idle.
func check(ctx context.Context, s *server) (string, error) {
	var spent []float64
	for n := range uint64(5) {
		if _, err := s.chat(ctx, varied(s.seed+n, 4), func() {}); err != nil {
			return "", err
		}
		before := s.cpuSeconds()
		for last := 0.0; s.cpuSeconds() > last+0.05 && ctx.Err() == nil; ctxtime.Sleep(ctx, time.Second) {
			last = s.cpuSeconds()
		}
		// The first two rounds load the experts, and seal them.
		if n > 1 {
			spent = append(spent, s.cpuSeconds()-before)
			s.note("the same if imported, s", spent[len(spent)-1])
		}
	}
	return fmt.Sprintf("after short requests to an imported model, %.2f s of CPU", spent), nil
}
