package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/lab/kernel"
	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// These benchmarks set Kestrel beside a plain download from nginx, with real packets on shaped links.
// They need root. Run them with -benchtime 1x.

// shapedThreads leaves most cores to the links.
const shapedThreads = "KESTREL_THREADS=3"

func home(downMbit, upMbit float64) plan.Link {
	return plan.Link{DownMbit: downMbit, UpMbit: upMbit, DelayMs: 15, BufferMs: 100}
}

// shapedSwarm is an operator with a web server on a 10 Gbit/s link, and some homes.
type shapedSwarm struct {
	*swarm
	links *kernel.Net
	web   *webServer
	homes []*machine
}

// newShapedSwarm publishes a file from the web server. The links are unlimited until links.StartClock.
func newShapedSwarm(b *testing.B, file string, homes ...plan.Link) *shapedSwarm {
	s := newShapedHomes(b, homes...)
	s.file = file
	s.web.root = filepath.Dir(file)
	s.web.restart("")
	s.operator.run("publish", s.web.url(filepath.Base(file)), "--name", model)
	return s
}

// newShapedHomes has yet to publish anything, or to start its web server.
func newShapedHomes(b *testing.B, homes ...plan.Link) *shapedSwarm {
	netnstest.Require(b)
	p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1}}
	for id, link := range append([]plan.Link{{DownMbit: 10_000, UpMbit: 10_000, DelayMs: 10, BufferMs: 100}}, homes...) {
		p.Nodes = append(p.Nodes, plan.Node{ID: id, NAT: scenario.Open, Misbehaviour: scenario.Honest, Link: link})
	}
	links, err := kernel.Create(filepath.Join(b.TempDir(), "links"), p)
	check(b, err)
	b.Cleanup(func() { links.Close() })
	plugIn := func(id int) *machine {
		m := newMachine(b)
		m.ip, m.start = links.Public(id).String(), func(cmd *exec.Cmd) error { return links.Do(id, cmd.Start) }
		m.env = append(m.env, "no_proxy=*", shapedThreads)
		links.Start(id)
		return m
	}
	operator := plugIn(0)
	s := &shapedSwarm{links: links, web: &webServer{on: plugIn(0), addr: operator.ip + ":8080"}}
	s.swarm = emptySwarm(operator, operator.ip, "--new-swarm")
	for id := range homes {
		s.homes = append(s.homes, s.join(plugIn(1+id)))
	}
	return s
}

// seconds times a program, however long it takes.
func seconds(start func() *process) float64 {
	began, p := time.Now(), start()
	<-p.exited
	p.succeed()
	return time.Since(began).Seconds()
}

func (s *shapedSwarm) curlSeconds(m *machine) float64 {
	defer s.web.restart("")
	return seconds(func() *process {
		return m.spawn(exec.Command("curl", "-sSf", "-o", "/dev/null", s.web.url(filepath.Base(s.file))))
	})
}

// downloadForEver has a home download an endless file from a second server.
func (s *shapedSwarm) downloadForEver(m *machine) {
	var listener net.Listener
	check(m.t, s.links.Do(0, func() (err error) { listener, err = net.Listen("tcp", s.operator.ip+":0"); return err }))
	m.t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.Copy(w, rand.Reader) }))
	m.spawn(exec.Command("curl", "-sSf", "-o", "/dev/null", "http://"+listener.Addr().String()))
}

// Models of 1 GB, with experts of the largest real size and of Qwen3-30B's.
var (
	largeExperts = []string{"--layers", "2", "--experts", "23", "--slice", "21.3MB", "--dense", "21.3MB"}
	smallExperts = []string{"--layers", "4", "--experts", "84", "--slice", "2.9MB", "--dense", "21.3MB"}
)

// The bars: alone, within 10% of curl; where peers have twice the uplink that is needed, under 10% from the web;
// and no more delay added to the home than 25 ms at p50 and 80 at p95.
func BenchmarkPullFromTheWeb(b *testing.B) {
	lossy := home(200, 20)
	lossy.LossPercent = 0.1
	for _, test := range []struct {
		name     string
		shape    []string
		link     plan.Link
		peers    int
		peerMbit float64
		rival    bool // a housemate downloads all the while
	}{
		{"alone-large-experts", largeExperts, home(200, 20), 0, 0, false},
		{"alone-small-experts", smallExperts, home(200, 20), 0, 0, false},
		{"alone-gigabit", smallExperts, home(1000, 50), 0, 0, false},
		{"alone-slow", slices.Concat(smallExperts, []string{"--experts", "8"}), home(25, 5), 0, 0, false},
		{"alone-beside-a-download", slices.Concat(smallExperts, []string{"--experts", "30"}), home(200, 20), 0, 0, true},
		{"alone-lossy", slices.Concat(smallExperts, []string{"--experts", "8"}), lossy, 0, 0, false},
		{"peers-have-twice", smallExperts, home(200, 20), 8, 50, false},
		{"peers-have-half", smallExperts, home(200, 20), 4, 25, false},
	} {
		b.Run(test.name, func(b *testing.B) {
			homes := []plan.Link{test.link}
			for range test.peers {
				homes = append(homes, home(200, test.peerMbit))
			}
			s := newShapedSwarm(b, generate(b, 1, test.shape...), homes...)
			for _, peer := range s.homes[1:] {
				peer.run("import", model, s.file)
				peer.daemon("serve")
			}
			s.links.StartClock()
			m := s.homes[0]
			if test.rival {
				s.downloadForEver(m)
			}
			curlS := s.curlSeconds(m)
			before := len(s.links.Queues(1).AddedDelays)
			pullS := seconds(func() *process { return m.begin("pull", "--all", model) })
			added := slices.Sorted(slices.Values(s.links.Queues(1).AddedDelays[before:]))
			b.ReportMetric(float64(added[len(added)/2].Milliseconds()), "added-ms-p50")
			b.ReportMetric(float64(added[len(added)*95/100].Milliseconds()), "added-ms-p95")
			var held inventory.Model
			m.query(&held, "show", model)
			b.ReportMetric(curlS, "curl-s")
			b.ReportMetric(pullS, "pull-s")
			b.ReportMetric(100*float64(s.web.sentBytes())/float64(held.Bytes), "%-from-web")
			b.ReportMetric(float64(len(s.web.requests())), "requests")
			b.ReportMetric(float64(s.links.Lag().Milliseconds()), "lag-ms")
		})
	}
}

// BenchmarkAConversation holds five turns with a llama.cpp model of 11 GB, which has the shape of 30 layers of
// Qwen3-30B-A3B and random weights. It does so from the web, and then from a whole file that curl has fetched.
// The bar: from a fifth of the wait on, the estimate of the time to the first token is within 30%.
func BenchmarkAConversation(b *testing.B) {
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 30, Experts: 128, TopK: 8, Width: 2048, ExpertWidth: 768}.Write(b)
	s := newShapedSwarm(b, file, home(500, 50), home(500, 50))
	s.web.restart("")
	s.links.StartClock()
	paged := s.converse(b, 0)
	webBytes := s.web.sentBytes()

	curlS := s.curlSeconds(s.homes[1])
	s.homes[1].run("import", model, file)
	whole := s.converse(b, 1)
	for i := range whole {
		if paged[i].reply != whole[i].reply {
			b.Errorf("reply %d was %q, want %q", i+1, paged[i].reply, whole[i].reply)
		}
		b.Logf("turn %d: first token at %.0f s and done at %.0f s; after a download, %.0f s and %.0f s",
			i+1, paged[i].firstTokenS, paged[i].doneS, curlS+whole[i].firstTokenS, curlS+whole[i].doneS)
	}
	b.ReportMetric(curlS, "curl-s")
	b.ReportMetric(float64(webBytes)/1e9, "GB-fetched")
	b.ReportMetric(float64(s.links.Lag().Milliseconds()), "lag-ms")
}

type timedTurn struct {
	reply              string
	firstTokenS, doneS float64 // since the first prompt
}

// converse holds five turns in one home, with no pause between them.
func (s *shapedSwarm) converse(b *testing.B, home int) (turns []timedTurn) {
	serve := s.homes[home].daemon("serve", "--no-fill=false")
	defer serve.kill()
	browser := s.browser(home)
	api := openai.NewClient(option.WithBaseURL(serve.URL+"/v1"), option.WithAPIKey("unused"), option.WithHTTPClient(browser))
	params := openai.ChatCompletionNewParams{
		Model: model, MaxTokens: openai.Int(120), Temperature: openai.Float(1), TopP: openai.Float(0.1), Seed: openai.Int(1),
	}
	firstToken, began := watchEstimates(b, browser, serve.URL), time.Now()
	for _, question := range []string{"Why hover?", "And owls?", "In snow?", "At night?", "Sum it up."} {
		var turn timedTurn
		params.Messages = append(params.Messages, openai.UserMessage(question))
		chunks := api.Chat.Completions.NewStreaming(b.Context(), params)
		for chunks.Next() {
			for _, choice := range chunks.Current().Choices {
				if turn.reply == "" && choice.Delta.Content != "" {
					turn.firstTokenS = time.Since(began).Seconds()
					firstToken()
				}
				turn.reply += choice.Delta.Content
			}
		}
		check(b, chunks.Err())
		turn.doneS = time.Since(began).Seconds()
		turns, params.Messages = append(turns, turn), append(params.Messages, openai.AssistantMessage(turn.reply))
	}
	return turns
}

// watchEstimates reads what the page shows until firstToken is called, which logs that beside the truth.
func watchEstimates(b *testing.B, browser *http.Client, url string) (firstToken func()) {
	var readings []float64 // one a second
	ctx, stop := context.WithCancel(b.Context())
	began, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
			var state struct {
				Waiting struct {
					FirstToken estimate.FirstToken `json:"first_token"`
				}
			}
			if resp, err := browser.Get(url + "/ui/state"); err == nil {
				json.NewDecoder(resp.Body).Decode(&state)
				resp.Body.Close()
			}
			readings = append(readings, state.Waiting.FirstToken.LeftS)
		}
	}()
	return sync.OnceFunc(func() {
		waitS := time.Since(began).Seconds()
		stop()
		<-done
		var table []string
		for tenths := 1; tenths < 10 && waitS > 10; tenths++ {
			at := int(waitS) * tenths / 10
			table = append(table, fmt.Sprintf("%.0f (%.0f)", readings[min(at, len(readings)-1)], waitS-float64(at)))
		}
		b.Log("seconds left at each tenth of the wait, as shown (and in truth):", strings.Join(table, ", "))
	})
}
