//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestARealModel(t *testing.T) {
	t.Parallel()
	// llama.cpp's threads spin while they wait, which a crowded machine cannot afford.
	oneThread := func(m *machine) *machine {
		m.env = append(m.env, "KESTREL_THREADS=1")
		return m
	}
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Parts: 3}.Write(t)
	want := oneThread(newMachine(t)).run("run", "--file", file, "--max-tokens", strconv.Itoa(tokens), prompt)
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.operator.run("publish", file, "--no-profile", "--name", model)
	s.awaitCatalog()

	t.Run("under a cap smaller than the model", func(t *testing.T) {
		oneThread(s.volunteer()).beginChat("--cache", "2MB", "--memory", "1MB").wantReply(want)
	})
	t.Run("a pull says that the engine is missing", func(t *testing.T) {
		pull := s.volunteer().begin("pull", "--all", "--llama-dir", t.TempDir(), model)
		pull.succeed()
		wantWords(t, pull.stderr.String(), "kestrel engine install")
	})
	t.Run("the API outlives its engine", func(t *testing.T) {
		serve := oneThread(s.volunteer()).daemon("serve")
		api := newClient(serve.URL + "/v1")
		for life := range 2 {
			if got, err := api.reply(t, model, tokens, true); got != want || err != nil {
				t.Fatalf("got %q, %v; want %q", got, err, want)
			}
			pid := enginePID(t, serve, life)
			check(t, syscall.Kill(pid, syscall.SIGKILL))
			eventually(t, "the engine to be gone", func() bool { return syscall.Kill(pid, 0) != nil })
		}
	})
	t.Run("the engine does not outlive the API", func(t *testing.T) {
		serve := oneThread(s.volunteer()).daemon("serve")
		if got, err := newClient(serve.URL+"/v1").reply(t, model, tokens, true); got != want || err != nil {
			t.Fatalf("got %q, %v; want %q", got, err, want)
		}
		pid := enginePID(t, serve, 0)
		check(t, serve.cmd.Process.Kill())
		eventually(t, "the engine to exit", func() bool { return orphanHasExited(pid) })
	})
	t.Run("without llama.cpp", func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "absent")
		s.volunteer().beginChat("--llama-dir", dir).fail("kestrel engine install")
		newMachine(t).begin("engine", "install", "--llama-dir", dir, "--from", file).fail("its hash differs from the one that is built into this program")
		if _, err := os.Stat(dir); err == nil {
			t.Error("a refused archive left files")
		}
	})
}

// enginePID returns the process of a daemon's nth engine, counted from zero.
func enginePID(t *testing.T, d *daemon, n int) int {
	var started [][]string
	eventually(t, "the engine to be logged", func() bool {
		started = regexp.MustCompile(`llama.cpp is ready.* pid=(\d+)\n`).FindAllStringSubmatch(d.stderr.String(), -1)
		return len(started) > n
	})
	pid, err := strconv.Atoi(started[n][1])
	check(t, err)
	return pid
}

// orphanHasExited allows for containers, in which nobody may reap it.
func orphanHasExited(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // only Linux has one
	return syscall.Kill(pid, 0) != nil || strings.Contains(string(stat), ") Z ")
}

func TestTheTrainedModelSpeaksEnglishThroughTheAPI(t *testing.T) {
	t.Parallel()
	file, err := filepath.Abs("../models/fledgling.gguf")
	check(t, err)
	dir, m := t.TempDir(), newMachine(t)
	t.Cleanup(func() { showLogs(t, dir) })
	p := m.begin("demo", "--dir", dir, "--json", "--file", file)
	var demo demoLine
	check(t, json.Unmarshal([]byte(p.firstLine()), &demo))

	completion, err := newClient(demo.API).Chat.Completions.New(t.Context(), openai.ChatCompletionNewParams{
		Model: demo.Model, Temperature: openai.Float(0), Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)},
	})
	check(t, err)
	reply := completion.Choices[0]
	common := regexp.MustCompile(`(?i)\b(the|and|of|to|that|in|he|shall|unto|for|I|his|a|they|be|is|him|not|them|it|with|will|my)\b`)
	if text := reply.Message.Content; reply.FinishReason != "stop" || !regexp.MustCompile(`^[A-Z][A-Za-z ,']{15,}[.?!]$`).MatchString(text) ||
		len(common.FindAllString(text, -1)) < len(strings.Fields(text))/4 {
		t.Errorf("the reply is not an English sentence: %q, ending by %s", text, reply.FinishReason)
	}
	if want := m.run("run", "--file", file, prompt); reply.Message.Content != want {
		t.Errorf("got %q; the full file says %q", reply.Message.Content, want)
	}
	p.signal(syscall.SIGINT)
	p.succeed()
}
