//go:build linux

package nat

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
)

const (
	sliceBytes = 20_000_000
	prompt     = "Why do kestrels hover?"
	peerPort   = "4100"

	// patience bounds waits for what must happen, generously enough for a loaded machine.
	patience = time.Minute
)

// A rig is what all the tests share: the program, and a model of two 20 MB experts.
type rig struct {
	program, model, reply string
}

func newRig(t *testing.T) *rig {
	netnstest.Require(t)
	dir := t.TempDir()
	r := &rig{program: filepath.Join(dir, "kestrel"), model: filepath.Join(dir, "big.gguf")}
	output(t, "go", "build", "-o", r.program, "../../cmd/kestrel")
	r.generate(t, sliceBytes)
	return r
}

func (r *rig) generate(t *testing.T, sliceBytes int) {
	data := t.TempDir()
	output(t, r.program, "generate", "--data", data, "--layers=1", "--experts=2", "--top-k=1",
		fmt.Sprintf("--slice=%dB", sliceBytes), r.model)
	r.reply = output(t, r.program, "run", "--data", data, "--file", r.model, "--max-tokens=4", prompt)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func output(t *testing.T, name string, args ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", cmd, err, &stderr)
	}
	return string(out)
}

// A swarm is a tracker on an Internet of its own, with the model published.
type swarm struct {
	*rig
	t        *testing.T
	internet *netns.Internet
	operator string // the data folder that the tracker and the seed share
	invite   string
	tracker  *node
	// noLAN keeps the nodes from finding each other on a LAN, so that they must do so through the tracker.
	noLAN bool
}

func (r *rig) newSwarm(t *testing.T) *swarm {
	t.Parallel()
	in, err := netns.NewInternet()
	check(t, err)
	t.Cleanup(in.Close)
	return &swarm{rig: r, t: t, internet: in, operator: t.TempDir()}
}

// startTracker makes the swarm's keys, with addr in the invite, and starts its tracker.
func (s *swarm) startTracker(at *netns.Host, addr string) *swarm {
	var made struct{ Invite string }
	out := output(s.t, s.program, "init", "--json", "--data", s.operator, net.JoinHostPort(addr, peerPort))
	check(s.t, json.Unmarshal([]byte(out), &made))
	s.invite = made.Invite
	output(s.t, s.program, "publish", "--data", s.operator, "--name=model", s.model)
	s.tracker = s.start(at, "tracker", s.operator, "--new-swarm")
	return s
}

// usual starts the tracker where anybody can dial it.
func (s *swarm) usual() *swarm {
	at := s.open()
	return s.startTracker(at, at.Addr.String())
}

func (s *swarm) open() *netns.Host {
	h, err := s.internet.Host()
	check(s.t, err)
	return h
}

func (s *swarm) router(nat netns.NAT) *netns.Router {
	r, err := s.internet.Router(nat)
	check(s.t, err)
	return r
}

func (s *swarm) behind(r *netns.Router) *netns.Host {
	h, err := r.Host()
	check(s.t, err)
	return h
}

func (s *swarm) cone() *netns.Host      { return s.behind(s.router(netns.Cone)) }
func (s *swarm) symmetric() *netns.Host { return s.behind(s.router(netns.Symmetric)) }

func (s *swarm) seed(at *netns.Host) *node { return s.start(at, "seed", s.operator) }

func (s *swarm) chatter(at *netns.Host) *node {
	return s.start(at, "serve", s.t.TempDir(), "--join", s.invite, "--headroom=0B")
}

// awaitPeers waits until the tracker knows of that many peers with a role and a reach.
func (s *swarm) awaitPeers(role, reach string, want int) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		got := s.tracker.metric("swarm_peers", `peer_role="`+role+`"`, `reach="`+reach+`"`)
		if got == want {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("the tracker knows %d %s %ss, want %d", got, reach, role, want)
		}
	}
}

// A node is one running process.
type node struct {
	*swarm
	at        *netns.Host
	data, url string
	client    *http.Client // from inside its namespace
	process   *os.Process
}

func (s *swarm) start(at *netns.Host, verb, data string, args ...string) *node {
	s.t.Helper()
	var log bytes.Buffer
	cmd := exec.Command(s.program, append([]string{verb, "--json", "--verbose", "--listen=:" + peerPort, "--data", data}, args...)...)
	cmd.Env = append(os.Environ(), fmt.Sprint("KESTREL_NO_LAN=", s.noLAN))
	cmd.Stderr = &log
	stdout, err := cmd.StdoutPipe()
	check(s.t, err)
	check(s.t, at.Start(cmd))
	s.t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		if s.t.Failed() {
			s.t.Logf("%s at %s:\n%s", verb, at.Addr, log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	var started struct{ URL string }
	check(s.t, json.NewDecoder(stdout).Decode(&started))

	dial := func(_ context.Context, network, addr string) (c net.Conn, err error) {
		err = at.Do(func() error {
			c, err = net.Dial(network, addr)
			return err
		})
		return c, err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: patience}
	return &node{s, at, data, strings.TrimSuffix(started.URL, "/"), client, cmd.Process}
}

// metric returns the sum of a metric's samples that have all the given labels.
func (n *node) metric(name string, labels ...string) (sum int) {
	n.t.Helper()
	resp, err := n.client.Get(n.url + "/metrics")
	check(n.t, err)
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		sample, value, _ := strings.Cut(lines.Text(), " ")
		lacks := func(label string) bool { return !strings.Contains(sample, label) }
		if strings.HasPrefix(sample, "kestrel_"+name+"{") && !slices.ContainsFunc(labels, lacks) {
			v, err := strconv.ParseFloat(value, 64)
			check(n.t, err)
			sum += int(v)
		}
	}
	return sum
}

// chat checks a chatter's reply against the full file's.
func (n *node) chat() error {
	request := fmt.Sprintf(`{"model": "model", "max_tokens": 4, "messages": [{"role": "user", "content": %q}]}`, prompt)
	resp, err := n.client.Post(n.url+"/v1/chat/completions", "application/json", strings.NewReader(request))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	var reply struct {
		Choices []struct{ Message struct{ Content string } }
	}
	if json.Unmarshal(body, &reply) != nil || len(reply.Choices) != 1 ||
		strings.TrimSpace(reply.Choices[0].Message.Content) != strings.TrimSpace(n.reply) {
		return fmt.Errorf("got %s, want %q", body, n.reply)
	}
	return nil
}

// chatsOver checks that a chat moves a whole slice, and that its only neighbour is at the end of path.
func (n *node) chatsOver(path string) {
	n.t.Helper()
	check(n.t, n.chat())
	if got := n.metric("received_bytes_total"); got < sliceBytes {
		n.t.Errorf("received only %d bytes", got)
	}
	if got, all := n.metric("neighbours", `path="`+path+`"`), n.metric("neighbours"); got != 1 || all != 1 {
		n.t.Errorf("%d of %d neighbours are %s, want 1 of 1", got, all, path)
	}
}

// relayed checks whether a node has passed on a whole slice, or else nothing at all.
func (n *node) relayed(want bool) {
	n.t.Helper()
	if got := n.metric("relayed_bytes_total"); (want && got < sliceBytes) || (!want && got > 0) {
		n.t.Errorf("a node relayed %d bytes", got)
	}
}
