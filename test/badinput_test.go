//go:build unix

package test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Bad input gets one clear line and a non-zero exit, and changes nothing.
func TestBadInput(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	chatter, busy := s.volunteer(), s.volunteer()
	chatter.beginChat().wantReply(s.want)
	busy.daemon("serve")
	busy.run("list")

	whole, err := os.ReadFile(s.file)
	check(t, err)
	text, short, dense := writeFile(t, []byte("no model")), writeFile(t, whole[:len(whole)/2]), writeFile(t, denseModel(t))
	invite := s.invite.String()
	stranger := s.invite
	stranger.Root[0]++

	for _, test := range []struct {
		name  string
		on    *machine
		args  []string
		words []string
	}{
		{"not a GGUF", s.operator, []string{"publish", text}, []string{text}},
		{"half a GGUF", s.operator, []string{"publish", short}, []string{short}},
		{"no experts", s.operator, []string{"publish", dense}, []string{"no experts"}},
		{"no such file", s.operator, []string{"publish", "absent.gguf"}, []string{"absent.gguf"}},
		{"a bad name", s.operator, []string{"publish", s.file, "--name", "../x"}, []string{"name"}},
		{"withdrawing an unknown model", s.operator, []string{"withdraw", "absent"}, []string{"absent"}},
		{"a second init", s.operator, []string{"init", "example.org"}, []string{"already"}},
		{"a bad address", chatter, []string{"init", "http://example.org/"}, []string{"not an address"}},
		{"publishing without a swarm", chatter, []string{"publish", s.file}, []string{"kestrel init"}},
		{"running half a GGUF", chatter, []string{"run", "--file", short, prompt}, []string{short}},
		{"a demo of half a GGUF", chatter, []string{"demo", "--json", "--dir", chatter.data, "--file", short}, []string{short}},
		{"importing another model", chatter, []string{"import", model, dense}, []string{"not the file"}},

		{"no invite", newMachine(t), []string{"run", model, prompt}, []string{"kestrel join"}},
		{"nonsense for an invite", chatter, []string{"join", "hello"}, []string{"bad invite"}},
		{"an invite cut short", chatter, []string{"run", "--join", invite[:len(invite)-5], model, prompt}, []string{"bad invite"}},
		{"a bad invite for status", chatter, []string{"status", "--join", "hello", "--json"}, []string{"bad invite"}},
		{"an unknown model", chatter, []string{"run", "absent", prompt}, []string{"unknown model", "absent"}},
		{"an unknown model, through serve", busy, []string{"run", "absent", prompt}, []string{"unknown model", "absent"}},

		{"a second serve", busy, []string{"serve"}, []string{"in use"}},
		{"donate on terms that serve lacks", busy, []string{"donate", "--disk", "1GB", "--private"}, []string{"in use"}},
		{"another swarm's folder", busy, []string{"run", "--join", stranger.String(), model, prompt}, []string{"in use"}},
		{"a second tracker", s.operator, []string{"tracker", "--listen", "127.0.0.1:0"}, []string{"in use"}},

		{"a cap too small", chatter, []string{"run", "--cache", "10kB", model, prompt}, []string{"too small", model}},
		{"a cap too small to pull", chatter, []string{"pull", "--all", "--cache", "1MB", model}, []string{"room"}},
		{"no size to donate", chatter, []string{"donate"}, []string{"--disk"}},
		{"a size with no unit", chatter, []string{"donate", "--disk", "20"}, []string{"20 bytes", "20GB"}},
		{"more than the disk", chatter, []string{"donate", "--disk", "1EB"}, []string{"more than the whole disk", "--data"}},
		{"an unknown setting", chatter, []string{"config", "max-uplaod", "1MB"}, []string{"no setting", "max-uplaod"}},
		{"bad quiet hours", chatter, []string{"config", "quiet-hours", "night"}, []string{"night", "22:00-07:00"}},
		{"privacy beside serve", busy, []string{"run", "--private", model, prompt}, []string{"started without --private"}},
		{"leaving without having donated", chatter, []string{"leave"}, []string{"not a donor"}},
		{"a bad size", chatter, []string{"donate", "--disk", "plenty"}, []string{"plenty", "20GB"}},
		{"an open API without a key", chatter, []string{"serve", "--http", "0.0.0.0:0"}, []string{"--api-key"}},
		{"no prompt", chatter, []string{"run", model}, []string{"no prompt"}},
		{"an unknown verb", chatter, []string{"rnu"}, []string{"unknown command", "run"}},
	} {
		before := fingerprint(t, test.on.data)
		p := test.on.begin(test.args...)
		p.fail(test.words...)
		if out, said := p.stdout.String(), p.stderr.String(); out != "" || strings.Count(said, "\n") != 1 {
			t.Errorf("%s: want one line on stderr alone, got %q and %q", test.name, out, said)
		}
		if after := fingerprint(t, test.on.data); !maps.Equal(before, after) {
			t.Errorf("%s: the data folder changed from %x to %x", test.name, before, after)
		}
	}
}

func writeFile(t *testing.T, data []byte) (path string) {
	path = filepath.Join(t.TempDir(), "bad.gguf")
	check(t, os.WriteFile(path, data, 0o600))
	return path
}

// denseModel returns a well-formed GGUF file that has no experts.
func denseModel(t *testing.T) []byte {
	header, err := gguf.NewHeader(gguf.Metadata{{Key: "general.architecture", Value: "llama"}},
		[]gguf.Tensor{{Name: "blk.0.ffn_up.weight", Type: gguf.I8, Dims: []int64{32, 32}}})
	check(t, err)
	var file bytes.Buffer
	check(t, gguf.Write(&file, header, func(tensor gguf.Tensor, w io.Writer) error {
		_, err := w.Write(make([]byte, tensor.Bytes()))
		return err
	}))
	return file.Bytes()
}

// fingerprint hashes every file under dir.
func fingerprint(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		// Even a command that fails has talked to a tracker. A running node saves the count each minute, through a temporary file.
		countsTraffic := err == nil && strings.HasPrefix(entry.Name(), "traffic.json")
		// A running tracker saves this list in the same way, by its own clock.
		notesSpreading := strings.HasPrefix(path, filepath.Join(dir, "tracker", "spreading.json"))
		keepsHistory := strings.HasPrefix(path, filepath.Join(dir, "tracker", "history")) // It notes there when it becomes sure of its catalogue.
		if err != nil || entry.IsDir() || countsTraffic || notesSpreading || keepsHistory {
			return err
		}
		data, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(data)
		return err
	}))
	return sums
}
