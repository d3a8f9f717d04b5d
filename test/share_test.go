//go:build unix

package test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// fetch returns the status and the body of an answer.
func fetch(t *testing.T, response *http.Response, err error) string {
	t.Helper()
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return response.Status + string(body)
}

// Package nat has the same behind routers.
func TestSharingAndItsMistakes(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	get := func(address string) string {
		response, err := http.Get(address)
		return fetch(t, response, err)
	}
	sharer, file := newMachine(t), generate(t, 1)
	sharer.begin("share").fail("say what to share")
	sharer.begin("share", "missing.gguf").fail("missing.gguf")
	sharer.begin("invite").fail("no swarm")

	sharing := sharer.begin("share", file, "--name", "first", "--address", addr, "--no-profile")
	link := strings.TrimSpace(sharing.firstLine())
	sharer.begin("share", file).fail("kestrel publish")
	wantWords(t, get(strings.TrimSuffix(link, "/")), "200 OK", "first", "sharing this with you", "kestrel run kestrel2")
	stranger := newMachine(t).run("init", addr)
	for _, path := range []string{"", link[len("http://"+addr)+1 : len(link)-9], strings.TrimSpace(stranger)} {
		wantWords(t, get("http://"+addr+"/"+path), "404")
	}

	const prompt = "Why do kestrels hover?"
	want := reference(t, file, prompt, 4)
	friend := newMachine(t)
	friend.begin("run", link[:len(link)-9], prompt).fail("cut short")
	friend.begin("run", link, "frist", prompt).fail("name one", "first")
	friend.begin("run", "--max-tokens=4", link, prompt).wantReply(want)
	friend.begin("run", "--max-tokens=4", "first", prompt).wantReply(want)

	// It comes back at the address that it was given, and the link then stands for both models.
	sharing.kill()
	if again := sharer.begin("share", generate(t, 2), "--name", "second", "--no-profile").firstLine(); strings.TrimSpace(again) != link {
		t.Errorf("the link has changed from %s to %s", link, again)
	}
	newcomer := newMachine(t)
	newcomer.begin("run", link, prompt).fail("first", "second")
	newcomer.begin("run", "--max-tokens=4", link, "first", prompt).wantReply(want)
}

func TestALinkNeverTakesAModelsNameForAPrompt(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	file := generate(t, 1)
	sharing := newMachine(t).begin("share", file, "--name", "first", "--address", addr, "--no-profile")
	link := strings.TrimSpace(sharing.firstLine())
	const prompt = "Why do kestrels hover?"
	friend := newMachine(t)
	friend.begin("run", "--max-tokens=4", link, "hello").wantReply(reference(t, file, "hello", 4))
	friend.run("pull", "--all", "first")
	// The operator may have withdrawn a second model.
	friend.begin("run", "--max-tokens=4", link, "second", "hello").fail("name one", "first")

	piped := exec.Command(friend.program, "run", "--max-tokens=4", link, "second")
	piped.Stdin = strings.NewReader("Summarise these notes.")
	friend.spawn(piped).fail("name one", "first")
	piped = exec.Command(friend.program, "run", "--max-tokens=4", link, "请总结")
	piped.Stdin = strings.NewReader("Some notes.")
	friend.spawn(piped).succeed()

	// The operator may have published one since.
	sharing.kill()
	friend.begin("run", "--max-tokens=4", link, "second").fail("name one", "first", "no tracker")
	friend.begin("run", "--max-tokens=4", link, prompt).wantReply(reference(t, file, prompt, 4))
}

func TestThePageAndShowGiveOneCostForAFirstChat(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	link := strings.TrimSpace(newMachine(t).begin("share", "../models/fledgling.gguf", "--address", addr).firstLine())
	var shown struct{ Forecast chatter.Forecast }
	newMachine(t).query(&shown, "show", "--join", link, "fledgling")
	want := fmt.Sprintf("%s before its reply begins, and %s by", units.Bytes(shown.Forecast.FirstTokenBytes), units.Bytes(shown.Forecast.FirstReplyBytes))
	eventually(t, "the page says "+want, func() bool {
		response, err := http.Get(link)
		return strings.Contains(fetch(t, response, err), want)
	})
}

func TestTheVolunteersPageChangesLimitsForGood(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	serving := m.daemon("serve")
	set := func(name, value string) string {
		response, err := http.PostForm(serving.URL+"/ui/limits", url.Values{"name": {name}, "value": {value}})
		return fetch(t, response, err)
	}
	wantWords(t, set("paused", "true"), "200")
	wantWords(t, set("max-upload", "2Mbit"), "200")
	wantWords(t, set("max-upload", "fast"), "503")
	wantWords(t, set("api-key", "x"), "cannot be changed from this page")
	wantWords(t, m.run("config"), "kestrel serve", "2Mbit", "kestrel resume")
	serving.kill()
	wantWords(t, m.run("config"), "2Mbit", "kestrel resume")
}

func TestALinkNeverTakesAWithdrawnModelsNameAloneForAPrompt(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	file, operator := generate(t, 1), newMachine(t)
	sharing := operator.begin("share", file, "--name", "first", "--address", addr, "--no-profile")
	sharing.firstLine()
	operator.run("publish", generate(t, 2), "--name", "second", "--no-profile")
	operator.run("withdraw", "second")
	// A running tracker takes a moment to read the new catalogue.
	sharing.kill()
	link := strings.TrimSpace(operator.begin("share", "--address", addr).firstLine())
	newMachine(t).begin("run", "--max-tokens=4", link, "second").fail("withdrawn", "name one", "first")
	newMachine(t).begin("run", "--max-tokens=4", link, "hello there").wantReply(reference(t, file, "hello there", 4))
	newMachine(t).begin("run", "--max-tokens=4", link, "first", "second").wantReply(reference(t, file, "second", 4))
}
