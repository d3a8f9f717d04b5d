package test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// BenchmarkAFirstReply times `kestrel run` with llama.cpp on an empty disk, with real packets on shaped links, beside
// downloading the file and running that. The model has the shape of 12 layers of Qwen3-30B-A3B, and random weights.
// The bar: the reply ends no later than the download's. It needs root; run it with -benchtime 1x.
func BenchmarkAFirstReply(b *testing.B) {
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 12, Experts: 128, TopK: 8, Width: 2048, ExpertWidth: 768}.Write(b)
	for _, test := range []struct {
		name  string
		link  plan.Link
		peers int // that have the whole model, and between them twice the uplink that is needed
	}{
		{"100Mbit-seed", home(100, 20), 0},
		{"300Mbit-seed", home(300, 50), 0},
		{"300Mbit-peers", home(300, 50), 4},
		{"1000Mbit-seed", home(1000, 50), 0},
	} {
		b.Run(test.name, func(b *testing.B) {
			homes := []plan.Link{test.link}
			for range test.peers {
				homes = append(homes, home(300, 2*test.link.DownMbit/float64(test.peers)))
			}
			s := newShapedHomes(b, homes...)
			s.file = file
			s.operator.run("publish", file, "--name", model)
			for _, peer := range s.homes[1:] {
				peer.run("import", model, file)
				peer.daemon("serve")
			}
			if test.peers > 0 {
				s.seed.kill()
			}
			s.links.StartClock()
			m := s.homes[0]

			downloadS := s.downloadSeconds(b)
			whole := timeReply(m, "--file", file)
			b.ReportMetric(downloadS+whole.firstTokenS, "download-first-token-s")
			b.ReportMetric(downloadS+whole.doneS, "download-done-s")
			for name, args := range map[string][]string{"unfilled": {"--no-fill", model}, "kestrel": {"--no-fill=false", model}} {
				paged := timeReply(m, args...)
				if paged.reply != whole.reply {
					b.Errorf("%s: the reply was %q, want %q", name, paged.reply, whole.reply)
				}
				b.ReportMetric(paged.firstTokenS, name+"-first-token-s")
				b.ReportMetric(paged.doneS, name+"-done-s")
				b.ReportMetric(float64(len(m.slices(wire.Chatter))), name+"-slices")
				check(b, os.RemoveAll(m.data))
			}
			b.ReportMetric(float64(s.links.Lag().Milliseconds()), "lag-ms")
		})
	}
}

// timeReply times `kestrel run` from its start. It samples, because random weights repeat one token if they are run greedily.
func timeReply(m *machine, args ...string) (turn timedTurn) {
	const replyTokens = 260
	began := time.Now()
	p := m.begin(append(append([]string{"run", "--max-tokens", strconv.Itoa(replyTokens), "--temperature", "1", "--top-p", "0.1", "--seed", "1"}, args...), "Why hover?")...)
	for p.stdout.String() == "" && !p.hasExited() {
		time.Sleep(20 * time.Millisecond)
	}
	turn.firstTokenS = time.Since(began).Seconds()
	<-p.exited
	turn.doneS = time.Since(began).Seconds()
	turn.reply = p.succeed()
	if len(turn.reply) < replyTokens {
		m.t.Fatalf("the reply ended early: %q", turn.reply)
	}
	return turn
}

// downloadSeconds times one plain download of the model's file, from the operator's machine to the first home.
func (s *shapedSwarm) downloadSeconds(b *testing.B) float64 {
	var listener net.Listener
	check(b, s.links.Do(0, func() (err error) { listener, err = net.Listen("tcp", s.operator.ip+":0"); return err }))
	defer listener.Close()
	go http.Serve(listener, http.FileServer(http.Dir(filepath.Dir(s.file))))

	began := time.Now()
	response, err := s.browser(0).Get("http://" + listener.Addr().String() + "/" + filepath.Base(s.file))
	check(b, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	check(b, err)
	return time.Since(began).Seconds()
}

// browser returns a client whose connections start in one of the homes.
func (s *shapedSwarm) browser(home int) *http.Client {
	dial := func(_ context.Context, network, addr string) (conn net.Conn, err error) {
		err = s.links.Do(1+home, func() error { conn, err = net.Dial(network, addr); return err })
		return conn, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial}}
}
